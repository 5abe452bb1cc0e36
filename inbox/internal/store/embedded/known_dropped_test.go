//go:build knownbugs

package embedded

import "testing"

func TestKnownBugBothDroppedWritesGoUnnoticed(t *testing.T) {
	before, after := aroundASecondCommit(t)
	log := after.newest(isLog)
	if db, err := after.with(log, before[log]).with(witnessName, before[witnessName]).disk(t).open(); err == nil {
		defer db.Close()
		t.Errorf("the store opened with %d of its 2 confirmed rows", countRows(t, db))
	}
}
