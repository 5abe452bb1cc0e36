//go:build knownbugs

package inbox

import (
	"encoding/json"
	"math/rand/v2"
	"testing"
)

// This is TestABookmarkStaysSmall with the limit that it had. See journal/bug-bookmark-has-grown.md.
func TestKnownBugBookmarkHasGrown(t *testing.T) {
	var place Bookmark
	random, cursor := rand.New(rand.NewPCG(1, 1)), Cursor(1<<50)
	for range 100_000 {
		cursor += 1 + Cursor(random.IntN(200))
		place.Pass(cursor)
	}
	if size := len(must(json.Marshal(place))); size > 1000 || place.Pass(cursor) {
		t.Errorf("one run of an inbox leaves %d bytes", size)
	}
}
