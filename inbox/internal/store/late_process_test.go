package store

import (
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// A restore undoes a withdrawal, and a process whose clock is behind delivers the reply. The source then meets one that saw the withdrawal.
func TestAProcessThatMissedARestoreSparesAReplyThatItsSourceHas(t *testing.T) {
	late, db, s := answerable(t)
	ref := late.post(Draft{Stream: s.id, Body: []byte("answer")})
	backup := db.copy()
	testkit.Must(0, late.Withdraw(t.Context(), s.id, ref, ""))
	db.restore(backup)
	got := startAt(t, []kv.DB{db}, roomy, -2*time.Minute).pending(s, 1)[0]
	s.Taken, s.Kept = got.Position, 1
	if lost, reply := late.comeBack(s), late.replyNumbered(s, 1); lost || got.Withdrawn || reply.Withdrawn || !reply.Taken {
		t.Errorf("the source got %+v, and was told of a loss: %v. The inbox has %+v", got, lost, reply)
	}
}
