package inbox

import (
	"errors"
	"fmt"
	"testing"
)

// The service trims some way behind what it reads, and the first page after the restore never reaches it.
func TestARefusedTrimLeavesTheReadersCursorInDoubt(t *testing.T) {
	s := newDatabasesStory(t, "a late trim", true, restorableDisk(), restorableDisk())
	s.write(0)
	s.readAll()
	s.trim()
	earlier := s.place.After
	s.hideAndBringBack(false)
	_, err := s.Read(s.ctx, s.place.After, 0)
	for _, err := range []error{err, s.Trim(s.ctx, earlier)} {
		if !errors.As(err, new(*LostError)) {
			t.Fatalf("a cursor from before the restore gave %v", err)
		}
	}
	must(s.Read(s.ctx, 0, 0))
	s.trim()
	s.readAll()
}

// The service has read all again since a restore, and its cursor is another database's than the stream's.
func TestAStreamsRequestsTakeOnlyTheCursorsSinceARenumbering(t *testing.T) {
	for _, suffix := range []string{"", "&restored=1"} {
		s := newDatabasesStory(t, "read again", false, restorableDisk(), restorableDisk())
		s.hideAndBringBack(false)
		old := s.place.After
		s.readAll()
		_, remote := s.serveAPI()
		before, stream := len(s.held()), s.all()[0].Stream
		for _, cursor := range []Cursor{old, s.place.After} {
			place := fmt.Sprint(cursor, suffix)
			_, err := remote.messages(s.ctx, "streams/%s/messages?after=%s", stream, place)
			for _, err := range []error{err, remote.delete(s.ctx, "streams/%s?through=%s", stream, place)} {
				if cursor == old && !errors.As(err, new(*LostError)) || cursor != old && err != nil {
					t.Errorf("%s gave %v", place, err)
				}
			}
		}
		if left := len(s.held()); left != before-1 {
			t.Errorf("%d of %d messages are left", left, before)
		}
	}
}
