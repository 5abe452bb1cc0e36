//go:build knownbugs

package store

import (
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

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
