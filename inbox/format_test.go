package inbox

import (
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
	"lanternpost/internal/message/encryption"
)

func anyFrame(int) error { return nil }

func TestAnInboxSkipsWhatALaterSourceAdds(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	conn := must(encryption.Handshake(r.ctx, must(r.dial(r.ctx)), r.identity.ID()))
	defer conn.Close()
	future := message.Additions(nil).With(200, []byte("from the future"))
	hello := r.newState().HelloFrame(conn)
	hello.Payload = slices.Concat(future, hello.Payload, future)
	check(message.WriteFrames(conn, hello, message.Frame{Kind: 200, Payload: noise(1000)},
		message.Frame{Kind: message.KindProgress, Fields: message.Progress{}, Payload: future}, messageFrame([]byte("text"))))
	for kind := message.KindWelcome; kind != message.KindReceipt; {
		var err error
		if kind, _, err = message.ReadFrame(conn, anyFrame); err != nil || kind == message.KindRefusal {
			t.Fatalf("got kind %d, %v", kind, err)
		}
	}
	r.wantTexts("text")
}

func TestAHelloIsGoodForOneConnectionOnly(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	first := must(encryption.Handshake(r.ctx, must(r.dial(r.ctx)), r.identity.ID()))
	second := must(encryption.Handshake(r.ctx, must(r.dial(r.ctx)), r.identity.ID()))
	defer first.Close()
	defer second.Close()
	check(message.WriteFrames(second, r.newState().HelloFrame(first)))
	r.wantError(refusalOn(second), io.EOF)
}
