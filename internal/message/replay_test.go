package message

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/testkit"
)

func replyWithID(number uint64, id byte) Frame {
	return Frame{Kind: KindReply, Fields: Position{number, Hash{HashSize - 1: id}}, Payload: []byte{id}}
}

// replaying is an inbox that sends frames to a stream which has had the replies 'a' and 'b', and then a loss.
func replaying(replay, replies uint64, frames ...Frame) *script {
	return &script{
		begin: func(s *State) {
			for _, id := range []byte("ab") {
				s.received++
				s.recent.add(ReplyItem(ItemReply, Position{s.received, Hash{HashSize - 1: id}}), checkpoint{})
			}
			s.Taken.Number = replay
			s.recent.base.replies = replay
			s.pass(&finding{Remains: Remains{Extent: Extent{Replies: replay, HasBase: true}}})
		},
		greet: func(_ int, conn net.Conn) {
			_ = WriteFrames(conn, append([]Frame{{Kind: KindWelcome, Fields: Welcome{Replies: replies}, Payload: names}}, frames...)...)
		},
	}
}

func (s *script) keptSoon() uint64 {
	time.Sleep(time.Second)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.kept
}

func TestRepeatsAreNeitherGivenNorCountedNorKeptEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		withdrawn := Frame{Kind: KindWithdrawn, Fields: Position{Number: 9}}
		inbox := replaying(9, 12, replyWithID(2, 'a'), replyWithID(4, 'c'), replyWithID(7, 'd'), withdrawn, replyWithID(10, 'b'), replyWithID(11, 'e'), replyWithID(12, 'a'))
		stream := inbox.open(t)
		if waiting := testkit.Must(stream.Waiting(t.Context())); waiting != 3 || inbox.keptSoon() != 3 {
			t.Errorf("%d are waiting, and %d are kept", waiting, inbox.keptSoon())
		}
		for i, id := range []byte("cde") {
			if reply := testkit.Must(stream.Receive(t.Context())); reply.Number != uint64(3+i) || reply.Body[0] != id {
				t.Fatalf("reply %d is %q", reply.Number, reply.Body)
			}
		}
		var kept []uint64
		for number := range uint64(4) {
			stream.Keep(2 + number)
			kept = append(kept, inbox.keptSoon())
		}
		if !slices.Equal(kept, []uint64{3, 6, 10, 12}) {
			t.Errorf("the inbox heard that %v were kept", kept)
		}
	})
}

func TestWaitingDoesNotWaitForMoreThanAWindowHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frames := []Frame{replyWithID(5000, 'a')}
		for number := range uint64(WindowCount - 1) {
			frames = append(frames, replyWithID(5001+number, 'c'))
		}
		stream := replaying(9000, 9000, frames...).open(t)
		if waiting, all, _ := stream.WaitingAtLeast(t.Context()); all || waiting < WindowCount/2 || waiting >= WindowCount {
			t.Errorf("%d are waiting", waiting)
		}
	})
}

func TestOnlyAReplayMayHaveGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if reply, err := replaying(2, 4, replyWithID(4, 'c')).open(t).Receive(t.Context()); err == nil {
			t.Errorf("%q passed reply 3", reply.Body)
		}
	})
}

// A store that goes forward again knows the source's marks, and sends its erased replies once more.
func TestAfterALossADeletedReplyWithoutAnIDIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := replaying(0, 2, Frame{Kind: KindWithdrawn, Fields: Position{Number: 1}}, replyWithID(2, 'c')).open(t)
		if reply := testkit.Must(stream.Receive(t.Context())); reply.Withdrawn {
			t.Errorf("got %+v", reply)
		}
	})
}
