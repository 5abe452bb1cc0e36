//go:build knownbugs

package inbox

import "testing"

// The inbox's folder has no record, as when it goes back with the store.
func TestKnownBugRepliesRepeat(t *testing.T) { checkForgottenSeries(newRestorable(t)) }

// The backup ends within a series, and its last reply has left the trail when the source comes back.
// With backlogs of this length, the search by halving meets the reply without a tag.
func TestKnownBugRepliesRepeatAfterTwoBacklogs(t *testing.T) {
	checkReplyWithoutATag(t, 1, 1600, 1600)
}
