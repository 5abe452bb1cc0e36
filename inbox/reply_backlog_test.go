package inbox

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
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
	slow := must(message.Handshake(r.ctx, near, r.identity.ID()))
	check(message.WriteFrames(slow, source.State().HelloFrame(slow)))
	const read = 180_000
	must(io.CopyN(io.Discard, slow, read))
	if r.sessionsThat(func(s *session) bool { return s.out.sentBytes > read+2*message.ChunkSize }) > 0 {
		t.Error("the connection holds more than a piece")
	}
}

func TestABacklogOfRepliesComesSeveralPiecesToARead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, borrowed := semaphore.NewWeighted(mostReplies*replyMemory), int64(mostReplies*replyMemory)
		page := func(count int) []store.Reply { return slices.Repeat([]store.Reply{{Body: noise(380)}}, count) }
		limit := fewestReplies
		for range 5 {
			limit = pageAfter(page(limit))
		}
		if limit != mostReplies || pageAfter(slices.Repeat([]store.Reply{{Body: noise(4000)}}, 100))*4000 > pageBytes {
			t.Errorf("pages of chat grow to %d, or those of long replies beyond their bytes", limit)
		}
		for _, stalls := range []bool{false, true} {
			if !pool.TryAcquire(borrowed) {
				t.Fatal("the last page has kept its memory")
			}
			piece, rest := splitPage(page(limit), pool, borrowed)
			first, sent := len(piece), 0
			if stalls {
				time.Sleep(2 * pagePatience)
			}
			for ; len(piece) > 0; piece = rest.nextPiece() {
				sent += len(piece)
			}
			if want := map[bool]int{false: limit, true: first}[stalls]; sent != want || first*380 > message.ChunkSize {
				t.Errorf("a source that stalls (%v) got %d replies, %d of them in a piece, and not %d", stalls, sent, first, want)
			}
		}
		if !pool.TryAcquire(borrowed) {
			t.Error("a source that stalls has kept the pool's memory")
		}
	})
}

func TestASourceThatReadsIsWrittenAllOfAPage(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	conn := r.rawHello(r.newState())
	defer conn.Close()
	r.expect(conn, message.KindMark, message.KindWelcome)
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	var idle *session
	r.eventually("the session rests", func() bool {
		return r.sessionsThat(func(s *session) bool { idle = s; return !s.out.running }) == 1
	})
	rest := &restOfPage{replies: make([]store.Reply, mostReplies), pool: semaphore.NewWeighted(0)} // without a timer, which a crowded machine would miss
	for i := range rest.replies {
		rest.replies[i] = store.Reply{Position: message.Position{Number: uint64(i + 1)}, Body: noise(380)}
	}
	if sent, _ := idle.writePieces(rest.nextPiece(), rest); sent != mostReplies {
		t.Errorf("it has written %d of %d replies", sent, mostReplies)
	}
}

func TestALongBacklogOfRepliesArrivesWholeAndInOrder(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	check(r.send(source, "hello"))
	replies := make([]Outgoing, 3000)
	for i := range replies {
		replies[i] = Outgoing{Stream: source.State().ID(), Body: noise(100 + i%700 + 9000*oneIf(i%611 == 610))}
	}
	must(r.ReplyAll(r.ctx, replies))
	for i, want := range replies {
		if got := must(source.Receive(r.ctx)); !bytes.Equal(got.Body, want.Body) {
			t.Fatalf("reply %d has %d bytes, and not %d", i+1, len(got.Body), len(want.Body))
		}
	}
}
