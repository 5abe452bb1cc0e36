package inbox

import (
	"errors"
	"fmt"
	"net"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
)

// A hung process still has the first copy of a file, and comes to it after the store has archived that file.
func TestALateCopyOfAFileIsNotSavedAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	check(r.send(source, "hello"))
	old, upload := source.State(), source.State()
	upload.Attachment, upload.Saved = message.AttachmentID{1}, message.Position{}
	send := func(conn net.Conn) (message.Kind, error) {
		err := message.WriteFrames(conn, attachmentStart(0))
		for {
			if kind, _, failure := message.ReadFrame(conn, func(int) error { return nil }); failure != nil || kind != message.KindWelcome && kind != message.KindMark && kind != message.KindTally {
				return kind, errors.Join(err, failure)
			}
		}
	}
	late := r.rawHello(upload)
	if kind := must(send(r.rawHello(upload))); kind != message.KindReceipt {
		t.Fatalf("the file got a frame of kind %d", kind)
	}
	const later = message.WindowCount + 20
	var uploads errgroup.Group
	uploads.SetLimit(32)
	for i := range later {
		uploads.Go(func() error {
			_, err := r.store.Append(r.ctx, store.Batch{Stream: old.ID(), Attachment: message.AttachmentID{2, byte(i), byte(i >> 8)}, Age: message.Age{Reached: later}, Messages: []store.Incoming{
				{Position: message.Position{Number: 1}, Body: message.Encode(nil, int64(0))},
			}})
			return err
		})
	}
	check(uploads.Wait())

	if kind := must(send(late)); kind != message.KindReceipt || r.summary(old.ID()).Messages != 2+later {
		t.Errorf("the late copy got a frame of kind %d, and the stream has %d messages", kind, r.summary(old.ID()).Messages)
	}
	// A source whose state is as old still gets through.
	for i := range 2 {
		check(source.Attach(r.ctx, file(fmt.Sprint(i), []byte("new"), "")))
	}
	if count := r.summary(old.ID()).Messages; count != 4+later {
		t.Errorf("the stream has %d messages", count)
	}
}
