//go:build knownbugs

package inbox

import "testing"

// See journal/bug-stream-cursor-refused.md.
func TestKnownBugStreamCursorRefused(t *testing.T) {
	s, stream := newRereadStory(t)
	if err := s.DeleteStream(s.ctx, stream, s.place.After); err != nil {
		t.Errorf("the cursor that Follow has just given: %v", err)
	}
}
