//go:build knownbugs

package sim

import "testing"

func TestKnownBugANewcomerTakesOverEightEpochs(t *testing.T) { checkNewcomer(t, 8) }
