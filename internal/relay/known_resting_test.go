//go:build knownbugs

package relay

import "testing"

func TestKnownBugRestingConnectionsSlowDownloads(t *testing.T) {
	wantBuffersBeside(t, largestExit(t), 5000)
}
