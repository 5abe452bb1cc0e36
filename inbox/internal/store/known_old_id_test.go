//go:build knownbugs

package store

import (
	"testing"

	"lanternpost/internal/lab/testkit"
)

// The folder goes back with the store. See journal/bug-old-message-changes-its-id.md.
func TestKnownBugOldMessageChangesItsID(t *testing.T) {
	upgraded, restored := newMemory(), start(t, newMemory(), roomy)
	p := start(t, upgraded, roomy)
	p.send(newSource(1), []byte("pay"))
	k := string(logKey(p.status().Head))
	old := testkit.Must(decode[entryRecord](upgraded.rows[k]))
	old.ID = MessageID{} // as an earlier release saved it
	upgraded.rows[k] = encode(&old)
	restored.send(newSource(1), []byte("pay"))
	if first, again := testkit.Must(p.Read(t.Context(), 0, 1))[0].ID, testkit.Must(restored.Read(t.Context(), 0, 1))[0].ID; first != again {
		t.Errorf("the message had the ID %v, and its retry has %v", first, again)
	}
}
