//go:build knownbugs

package store

import (
	"testing"

	"lanternpost/internal/message"
)

// The first release's state has no trace of a file.
func TestKnownBugUpgradeHidesLossOfAFile(t *testing.T) {
	p, db, s := answerable(t)
	backup := asFormat3(db)
	p.attachAll(s, "minutes")
	s.Had, s.marks = message.Had{}, message.SetOf(message.OldMark)
	if p = start(t, backup, roomy); p.hello(s).Refusal == 0 {
		t.Error("a saved file is gone, and its source meets no loss")
	}
}
