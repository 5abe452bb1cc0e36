//go:build knownbugs

package inbox

import "testing"

// The inbox's folder has no record, as when it goes back with the store.
func TestKnownBugRepliesRepeat(t *testing.T) { checkForgottenSeries(newRestorable(t)) }
