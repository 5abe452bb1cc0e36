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
