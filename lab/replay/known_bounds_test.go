//go:build knownbugs

package replay

import "testing"

func TestKnownBugSuddenBottlenecksMoveCircuits(t *testing.T) { narrowSuddenly(t, 1, "a circuit has") }

// It fails on a few seeds in a hundred, so give it a range of seeds.
func TestKnownBugOneDrillDelaysChat(t *testing.T) { watchChatBesidePadding(t, 1) }
