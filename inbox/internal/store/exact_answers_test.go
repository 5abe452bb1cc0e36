package store

import (
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestTheFateOfAReplyThatAnEarlyReleaseDeletedIsCalledUnsure(t *testing.T) {
	db, s, replies := oldStoreWithADeletion(t, 2)
	p := start(t, db, roomy)
	s.marks, s.Taken = message.SetOf(message.OldMark), replies[0]
	p.comeBack(s)
	p.post(Draft{Stream: s.id})
	p.trimAll()
	testkit.Must(0, p.withdraw(s, 3))
	for number, want := range []bool{true, false, false} {
		if got := p.replyNumbered(s, uint64(number+1)); got.Unsure != want {
			t.Errorf("got %+v", got)
		}
	}
}

func TestAPieceThatWasAbsentOnlyUntilAFailoverMakesNoLoss(t *testing.T) {
	p, s := start(t, newMemory(), roomy), newSource(1)
	p.attach(s, message.AttachmentID{1}, []byte("minutes"))
	testkit.Must(0, p.do(t.Context(), 0, &spoilCall{entry: p.entries()[0]}))
	if refusal := p.send(s).Refusal; refusal != 0 {
		t.Errorf("the source gets %q", refusal)
	}
}
