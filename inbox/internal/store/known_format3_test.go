//go:build knownbugs

package store

import (
	"errors"
	"testing"

	"lanternpost/internal/lab/testkit"
)

// An earlier release kept nothing of a deleted reply's content.
func TestKnownBugKeySwallowsReply(t *testing.T) {
	db, s := newMemory(), newSource(1)
	p := start(t, db, roomy)
	p.send(s)
	testkit.Must(0, p.Withdraw(t.Context(), s.id, testkit.Must(p.Reply(t.Context(), s.id, []byte("gate A"), "key"))))
	if number, err := start(t, asFormat3(db), roomy).Reply(t.Context(), s.id, []byte("gate B"), "key"); !errors.Is(err, ErrConflict) {
		t.Errorf("other content under a key of format 3 gave %d, %v", number, err)
	}
}
