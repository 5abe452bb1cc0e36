package inbox

import (
	"errors"
	"fmt"
	"testing"
)

// The story fails if the service skips a message or is given one twice.
func TestAMessageThatWasDeletedUnreadComesOnceAfterARestore(t *testing.T) {
	for count := 1; count <= 2; count++ {
		for _, bare := range []bool{true, false} {
			for _, whole := range []bool{true, false} {
				databases := []restorableDatabase{restorableDisk(), restorableDisk()}[:count]
				s := newDatabasesStory(t, fmt.Sprint(count, bare, whole), bare, databases...).keepFolder()
				s.once = true
				s.write(0)
				s.readAll()
				s.write(0)
				s.write(count - 1)
				backup, hidden := databases[0].backUp(), must(s.Read(s.ctx, 0, 0))[1]
				if whole {
					check(s.DeleteStream(s.ctx, hidden.Stream, Newest))
				} else {
					check(s.Delete(s.ctx, hidden.Cursor))
				}
				s.stopped()
				s.readAll()
				s.stopped(backup)
				s.trim()
				s.stopped(backup) // before the service has had it
				if back := must(s.ReadStream(s.ctx, hidden.Stream, 0, 0)); len(back) != 1 {
					t.Fatalf("the stream has %d messages", len(back))
				}
				s.readAll()
				if back := must(s.ReadStream(s.ctx, hidden.Stream, 0, 0))[0]; back.ID != hidden.ID || !back.Time.Equal(hidden.Time) {
					t.Errorf("%v came back as %v", hidden, back)
				}
				s.stopped(backup) // and after
				s.readAll()
			}
		}
	}
}

func TestAMessageThatWasReadAndDeletedDoesNotComeAgain(t *testing.T) {
	database := restorableDisk()
	s := newDatabasesStory(t, "read and deleted", true, database).keepFolder()
	s.once = true
	for range 3 {
		s.write(0)
	}
	backup, page := database.backUp(), must(s.Read(s.ctx, 0, 0))
	s.readPage(0)
	check(s.Delete(s.ctx, page[0].Cursor)) // before it reads on
	must(s.Read(s.ctx, 0, 0))
	s.readAll()
	s.stopped()
	check(s.Delete(s.ctx, page[1].Cursor))
	s.all()
	s.stopped(backup)
	s.readAll()
}

func TestAMessageThatComesLateLeavesItsStreamInOrder(t *testing.T) {
	database := restorableDisk()
	s := newDatabasesStory(t, "a long stream", true, database).keepFolder()
	source := s.source()
	for i := range 12 {
		check(s.send(source, fmt.Sprint(i)))
	}
	check(source.Close())
	id, backup := source.State().ID(), database.backUp()
	held := must(s.ReadStream(s.ctx, id, 0, 0))
	check(errors.Join(s.Delete(s.ctx, held[1].Cursor), s.Delete(s.ctx, held[10].Cursor)))
	s.readAll()
	s.stopped(backup)
	s.readAll()
	if after := must(s.ReadStream(s.ctx, id, 0, 0)); len(after) != 12 || after[1].ID != held[1].ID || after[10].ID != held[10].ID {
		t.Errorf("the stream holds %v", after)
	}
	if s.trim(); len(s.held()) != 0 || must(s.Streams(s.ctx, StreamID{}, 0))[0].Bytes != 0 {
		t.Errorf("a trim leaves %v", must(s.Streams(s.ctx, StreamID{}, 0)))
	}
}
