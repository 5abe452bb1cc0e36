//go:build knownbugs

package store

import (
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestKnownBugOldDeletionCalledTaken(t *testing.T) {
	db, s, replies := oldStoreWithADeletion(t, 3)
	p := start(t, db, roomy)
	s.marks, s.Taken = message.SetOf(message.OldMark), replies[0] // it was only told of the withdrawal
	if p.comeBack(s); p.replyNumbered(s, 1).Taken {
		t.Error("a reply that was withdrawn unread is called taken")
	}
}

func TestKnownBugUpgradeHidesLoss(t *testing.T) {
	p, db, s := answerable(t)
	p.post(Draft{Stream: s.id})
	backup := asFormat3(db)
	testkit.Must(0, p.withdraw(s, 1))
	s.Taken, s.Kept, s.marks = p.replyNumbered(s, 1).Position, 1, message.SetOf(message.OldMark)
	p = start(t, backup, roomy)
	if p.hello(s).Refusal == 0 {
		t.Error("the source has passed a reply whose withdrawal was undone, and meets no loss")
	}
}
