//go:build knownbugs

package inbox

import (
	"testing"

	"lanternpost/internal/base/kv"
)

// See journal/bug-undeleted-message-is-skipped.md.
func TestKnownBugUndeletedMessageIsSkipped(t *testing.T) {
	database := restorableDisk()
	s := newDatabasesStory(t, "deleted by mistake", true, database).keepFolder()
	s.write(0)
	s.write(0)
	backup := database.backUp()
	check(s.Delete(s.ctx, s.all()[0].Cursor))
	s.readAll()
	s.stopped(backup)
	s.readAll()
}

// Each writer of two databases has a remainder of its own, and a dump lacks one writer's last commit. See journal/bug-one-database-skips.md.
func TestKnownBugOneDatabaseSkips(t *testing.T) {
	const writers, hidden = 2 * (kv.Lanes/2 + kv.Seats), Cursor(1<<50 + 100)
	var place Bookmark
	for cursor := hidden - 100; cursor < hidden+100; cursor++ {
		if cursor < hidden || cursor%writers != hidden%writers {
			place.Pass(cursor)
		}
	}
	if place.Rewind(&LostError{}); !place.Pass(hidden) {
		t.Error("the bookmark takes a message that it never had for read")
	}
}
