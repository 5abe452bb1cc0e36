package store

import (
	"math"
	"slices"
	"testing"

	"lanternpost/internal/testkit"
)

func TestEraseDeletesAReplyOnceItIsTakenAndNoOther(t *testing.T) {
	p, _, s := answerable(t)
	for _, erase := range []bool{false, true} {
		p.postFile(Draft{Stream: s.id, Erase: erase}, "plan")
		p.post(Draft{Stream: s.id, Erase: erase})
	}
	p.post(Draft{Stream: s.id})
	sent := p.pending(s, math.MaxInt)
	want := func(when string, want ...int) {
		t.Helper()
		p.send(s)
		if got := outlineOf(testkit.Must(p.Replies(t.Context(), s.id, 0, 10))); !slices.Equal(got, want) {
			t.Errorf("once they are %s, the replies are %v", when, got)
		}
	}
	s.Taken = sent[4].Position
	want("sent", 1, 2, 3, 4, 5)
	s.Kept = 5
	want("kept", 1, 2, 3, -4, 5)
	p.download(s, sent[0].Position)
	p.download(s, sent[2].Position)
	want("downloaded", 1, 2, -3, -4, 5)
	if summary := p.summary(); summary.RepliesReceived != 5 {
		t.Errorf("the stream is %+v", summary)
	}
}

func TestAReplyHasThePlaceThatItsOwnStreamHadReached(t *testing.T) {
	p, _, s := answerable(t)
	p.post(Draft{Stream: s.id})
	p.send(s, repeated(inRecord+2, "tip")...)
	p.send(newSource(2), []byte("another's"))
	p.post(Draft{Stream: s.id})
	p.send(s, []byte("thanks"))
	entries := testkit.Must(p.ReadStream(t.Context(), s.id, Ref{}, 100))
	if first, second := p.replyNumbered(s, 1).After, p.replyNumbered(s, 2).After; first != 0 || second != entries[inRecord+1].Place || p.summary().Newest != entries[inRecord+2].Place {
		t.Errorf("the replies follow %d and %d, the messages are %+v, and the stream is %+v", first, second, entries, p.summary())
	}
}
