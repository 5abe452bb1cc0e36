package inbox

import (
	"io"
	"net"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
	"lanternpost/internal/message/encryption"
)

func TestASourceThatStallsInABacklogHoldsOnePiece(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	listener := make(pipes)
	defer close(listener)
	go func() { _ = r.Serve(listener) }()
	source := r.source()
	check(r.send(source, "hello"))
	check(source.Close())
	must(r.ReplyAll(r.ctx, slices.Repeat([]Outgoing{{Stream: source.State().ID(), Body: noise(4000)}}, 200)))
	near, far := net.Pipe()
	defer near.Close()
	listener <- far
	slow := must(encryption.Handshake(r.ctx, near, r.identity.ID()))
	check(message.WriteFrames(slow, source.State().HelloFrame(slow)))
	const read = 180_000
	must(io.CopyN(io.Discard, slow, read))
	if r.sessionsThat(func(s *session) bool { return s.out.sentBytes > read+2*message.ChunkSize }) > 0 {
		t.Error("the connection holds more than a piece")
	}
}
