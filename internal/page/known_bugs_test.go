//go:build knownbugs

package page

import (
	"testing"
	"time"
)

func TestKnownBugPageOutlivesForget(t *testing.T) {
	n := begun(t)
	n.call(200, "POST /api/letters", textLetter("hello"))
	n.replaceByLocked()
	time.Sleep(3 * watchStep)
	if left := n.server.board.since(0).Entries; left != nil {
		t.Errorf("it shows %+v", left)
	}
}
