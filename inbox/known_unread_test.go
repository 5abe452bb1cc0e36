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

// The only reader goes by one stream's pages, which the inbox cannot tell from a reporter's looks.
func TestKnownBugStreamsReaderSkipsAnUndeletedMessage(t *testing.T) {
	database := restorableDisk()
	s := newDatabasesStory(t, "a stream's reader", true, database).keepFolder()
	source := s.source()
	for _, text := range []string{"first", "hidden", "last"} {
		check(s.send(source, text))
	}
	check(source.Close())
	id, backup := source.State().ID(), database.backUp()
	held := must(s.ReadStream(s.ctx, id, 0, 0))
	check(s.Delete(s.ctx, held[1].Cursor))
	cursor := must(s.ReadStream(s.ctx, id, held[0].Cursor, 0))[0].Cursor
	s.stopped(backup)
	if page, err := s.ReadStream(s.ctx, id, cursor, 0); len(page) == 0 && err == nil {
		t.Error("the reader neither gets the message nor is sent back")
	}
}
