//go:build knownbugs

package store

import "testing"

// See journal/bug-service-acts-twice.md.
func TestKnownBugAKilledProcessRepeatsWhatAnotherGave(t *testing.T) { askTheOtherProcess(t, true) }
