//go:build knownbugs

package store

import (
	"testing"

	"lanternpost/internal/testkit"
)

func TestKnownBugOldMessageChangesItsID(t *testing.T) {
	db := newMemory()
	p := start(t, db, roomy)
	p.send(newSource(1), []byte("pay"))
	old, k := asFormat3(db), string(logKey(p.entries()[0].Place))
	entry := testkit.Must(decode[entryRecord](old.rows[k]))
	entry.ID = MessageID{} // as the third release saved it
	old.rows[k] = encode(&entry)
	upgraded, restored := start(t, old, roomy), start(t, newMemory(), roomy)
	restored.send(newSource(1), []byte("pay"))
	if first, again := upgraded.entries()[0].ID, restored.entries()[0].ID; first != again {
		t.Errorf("the message had the ID %v, and its retry has %v", first, again)
	}
}
