//go:build knownbugs

package store

import (
	"testing"

	"lanternpost/internal/lab/testkit"
)

func TestKnownBugDeleteLeavesAnUnfinishedText(t *testing.T) {
	db, s := newMemory(), newSource(1)
	p := start(t, db, roomy)
	p.want("half a message", p.offer(s.pieces(4)[:2]...), 0)
	testkit.Must(0, p.DeleteStream(t.Context(), s.id, false))
	p.pass(MaxAttemptPause)
	p.wantNothingHeld(db)
}
