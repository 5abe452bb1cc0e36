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

// newRereadStory returns a service that follows and has read all again since a restore, and a stream
// of another database than the one that issued its cursor.
func newRereadStory(t *testing.T) (*databasesStory, StreamID) {
	s := newDatabasesStory(t, "read again", false, restorableDisk(), restorableDisk())
	s.follows = true
	s.hideAndBringBack(false)
	s.readAll()
	return s, must(s.read(s.ctx, s.reader(), 0, 1))[0].Stream
}

func TestAStreamsRequestsTakeRestored(t *testing.T) {
	s, stream := newRereadStory(t)
	_, remote := s.serveAPI()
	before := len(s.held())
	for _, restored := range []Cursor{0, s.place.Restored} {
		place := fmt.Sprintf("%d&restored=%d", s.place.After, restored)
		_, err := remote.messages(s.ctx, "streams/%s/messages?after=%s", stream, place)
		for _, err := range []error{err, remote.delete(s.ctx, "streams/%s?through=%s", stream, place)} {
			if restored == 0 && !errors.As(err, new(*LostError)) || restored != 0 && err != nil {
				t.Errorf("restored=%d gave %v", restored, err)
			}
		}
	}
	if left := len(s.held()); left != before-1 {
		t.Errorf("%d of %d messages are left", left, before)
	}
}
