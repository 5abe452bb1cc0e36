//go:build knownbugs

package replay

import "testing"

func TestKnownBugATinySocketHoldsUpNewStreams(t *testing.T) {
	checkStarvedGateway(t, "0s-99s client0 sockbuf=100")
}
