//go:build knownbugs

package inbox

import "testing"

// Another reader has followed the log past the message. See journal/bug-undeleted-message-is-skipped.md.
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
