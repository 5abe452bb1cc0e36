package message

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// countingInbox has sent one reply. It answers each request with the count that it has then, a round trip later.
func countingInbox(count *atomic.Uint64) *script {
	count.Store(1)
	return &script{greet: func(_ int, conn net.Conn) {
		_ = WriteFrames(conn, Frame{Kind: KindWelcome, Fields: Welcome{Replies: count.Load()}, Payload: names}, reply(1))
		for {
			kind, body, err := ReadFrame(conn, func(int) error { return nil })
			if err != nil {
				return
			}
			if progress, _, _ := Decode[Progress](body); kind == KindProgress && progress.Confirm {
				_ = WriteFrames(conn, Frame{Kind: KindWelcome, Fields: Welcome{Replies: count.Load(), Kept: progress.Kept}, Payload: names})
			}
		}
	}}
}

func TestWaitingTakesNoAnswerFromBeforeItsCall(t *testing.T) {
	// Each of these returns with an answer on its way.
	for name, ask := range map[string]func(soon context.Context, s *Stream){
		"a hello": func(context.Context, *Stream) { time.Sleep(roundTrip * 3 / 2) },
		"a flush": func(ctx context.Context, s *Stream) {
			first, _ := s.Receive(ctx)
			s.Keep(first.Number)
			soon, cancel := context.WithTimeout(ctx, roundTrip/2)
			defer cancel()
			_ = s.Flush(soon)
		},
		"an earlier call": func(ctx context.Context, s *Stream) {
			_, _ = s.Receive(ctx)
			soon, cancel := context.WithTimeout(ctx, roundTrip/2)
			defer cancel()
			_, _ = s.Waiting(soon)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var count atomic.Uint64
			stream := countingInbox(&count).open(t)
			ask(t.Context(), stream)
			count.Store(5)
			if waiting, err := stream.Waiting(t.Context()); err != nil || waiting != 5-stream.State().Received() {
				t.Errorf("after %s, %d are waiting: %v", name, waiting, err)
			}
		})
	}
}
