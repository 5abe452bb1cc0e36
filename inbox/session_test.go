package inbox

import (
	"bytes"
	"crypto/tls"
	"errors"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

func (r *rig) rawHello(state message.State) *tls.Conn {
	conn := must(message.Handshake(r.ctx, must(r.dial(r.ctx)), r.identity.ID()))
	check(message.WriteFrames(conn, state.HelloFrame(conn)))
	return conn
}

// refusalOn reads up to the inbox's last frame.
func refusalOn(conn *tls.Conn) error {
	for {
		kind, body, err := message.ReadFrame(conn, func(int) error { return nil })
		if err != nil {
			return err
		} else if refusal, _, _ := message.Decode[message.Refusal](body); kind == message.KindRefusal {
			return refusal.Code
		}
	}
}

func encoded(frames ...message.Frame) []byte {
	var buffer bytes.Buffer
	check(message.WriteFrames(&buffer, frames...))
	return buffer.Bytes()
}

func attachmentStart(size int64) message.Frame {
	return messageFrame(append(message.Encode(nil, size), "name"...))
}

func messageFrame(body []byte) message.Frame {
	return message.Frame{Kind: message.KindMessage, Fields: message.Hash{1}, Payload: body}
}

func TestBadInputIsRefusedByName(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	chunk := messageFrame([]byte("12345"))
	for _, test := range []struct {
		version, attachment uint8
		input               []byte
		want                message.Code
	}{
		{1, 0, nil, message.ErrVersion},
		{2, 0, nil, message.ErrVersion},
		{4, 0, nil, message.ErrVersion},
		{3, 0, []byte{byte(message.KindMessage), 0x40, 0, 17}, message.ErrTooLarge},
		{3, 0, []byte{byte(message.KindMessage), 0, 0, 15}, message.ErrProtocol},
		{3, 0, []byte{byte(message.KindReceipt), 0, 0, 0}, message.ErrProtocol},
		{3, 0, encoded(message.Frame{Kind: message.KindProgress, Fields: message.Progress{Bytes: 1}}), message.ErrProtocol},
		{3, 0, encoded(progressWith(message.Additions(nil).With(tagShown, make([]byte, 9)))), message.ErrProtocol},
		{3, 0, encoded(message.Frame{Kind: message.KindKey, Payload: make([]byte, 15)}), message.ErrProtocol},
		{3, 0, encoded(message.Replacement{}.Frame()), message.ErrProtocol},
		{3, 1, encoded(message.KeyFrame([16]byte{1})), message.ErrProtocol},
		{3, 1, []byte{byte(message.KindMessage), 1, 0, 17}, message.ErrProtocol},
		{3, 1, encoded(attachmentStart(-1)), message.ErrProtocol},
		{3, 1, encoded(attachmentStart(math.MaxInt64)), message.ErrQuota},
		{3, 1, encoded(attachmentStart(4), chunk), message.ErrProtocol},
	} {
		hello := r.newState()
		hello.Version, hello.Attachment[0] = test.version, test.attachment
		conn := r.rawHello(hello)
		must(conn.Write(test.input))
		r.wantError(refusalOn(conn), test.want)
		conn.Close()
	}
	r.wantTexts()
}

// A cold message costs two flights, and then each message and receipt is one small record.
func TestFlightsAndRecordSizes(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	var mu sync.Mutex
	var up, down []int
	queued := make(chan struct{})
	note := func(sizes *[]int) func([]byte) error {
		return func(p []byte) error {
			<-queued
			mu.Lock()
			defer mu.Unlock()
			*sizes = append(*sizes, len(p))
			return nil
		}
	}
	source := r.resumeVia(r.newState(), r.via(note(&down), note(&up)))
	first := must(source.Send(r.ctx, []byte("first")))
	close(queued)
	check(first.Wait(r.ctx))
	check(r.send(source, string(noise(10_000))))
	must(r.Reply(r.ctx, source.State().ID(), nil, ""))
	source.Keep(must(source.Receive(r.ctx)).Number)
	r.eventually("the reply is taken", func() bool { return r.summary(source.State().ID()).RepliesTaken == 1 })
	check(source.Close())
	// The first receipt comes with the welcome, and the last record says that the reply is kept.
	// A receipt of over 96 bytes would leave no room in its cell for the exit's acknowledgement, and so cost packets on every hop.
	if len(up) != 4 || up[2] != 10_042 || up[3] != 67 || !slices.Equal(down[len(down)-3:], []int{139, 96, 86}) {
		t.Errorf("wrote %v and read %v", up, down)
	}
	t.Logf("wrote %v and read %v", up, down)
}

// Whatever follows a hello, the inbox survives, and deleting the stream frees all that it took.
func FuzzSession(f *testing.F) {
	f.Add(false, encoded(messageFrame([]byte("x")), message.Frame{Kind: message.KindProgress, Fields: message.Progress{Confirm: true}}))
	f.Add(false, encoded(message.KeyFrame([16]byte{1}), messageFrame([]byte("x")), progressWith(showing(message.OldMark, message.Mark{}.Next()))))
	f.Add(true, encoded(attachmentStart(1), messageFrame([]byte("x"))))
	r := newRig(f, onDisk(vfs.NewMem()), Config{})
	f.Fuzz(func(t *testing.T, attachment bool, input []byte) {
		r.t, r.ctx = t, t.Context()
		hello := r.newState()
		if attachment {
			hello.Attachment[0] = 1
		}
		conn := r.rawHello(hello)
		must(conn.Write(input))
		check(conn.CloseWrite())
		for kind, err := message.KindWelcome, error(nil); err == nil && kind != message.KindRefusal; {
			kind, _, err = message.ReadFrame(conn, func(int) error { return nil })
		}
		conn.Close()
		r.eventually("the session ends", func() bool { return r.seats.taken() == 0 })
		if err := r.DeleteStream(r.ctx, hello.ID()); !errors.Is(err, ErrNotFound) {
			check(err)
		}
		r.wantEmpty()
	})
}
