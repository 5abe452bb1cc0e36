package store

import (
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
)

func TestAnOrdinaryRestoreRepeatsNothingThroughAnotherProcess(t *testing.T) {
	askTheOtherProcess(t, false)
}

// The service reads far through one process after the other's last sweep, and asks the other after the restore.
func askTheOtherProcess(t *testing.T, killed bool) {
	db, dir, now, s := &dumped{memory: newMemory()}, t.TempDir(), time.Now(), newSource(1)
	start := func(folder string) process { return startWithLedger(t, []kv.DB{db}, filepath.Join(dir, folder), now) }
	first, other := start("first"), start("other")
	first.send(s, []byte("backed up"))
	restore := db.dump()
	testkit.Must(other.Sweep(t.Context()))
	for range 10 {
		first.send(s, repeated(sameTerm/8, "lost")...)
	}
	_, cursor := first.serve(0)
	testkit.Must(0, first.Close())
	if killed { // it writes nothing more
		other.log.ledger.path = ""
	}
	testkit.Must(0, other.Close())
	restore()
	now = now.Add(time.Minute)
	if texts, _ := start("other").serve(cursor); len(texts) > 0 {
		t.Errorf("the service got %q again", texts)
	}
}
