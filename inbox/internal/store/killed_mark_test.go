package store

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
)

// The dumps hold messages that the service reads afterwards. Its process then writes nothing as it stops.
func TestAKillDoesNotMakeARestoreRepeatWhatWasRead(t *testing.T) {
	for _, pages := range []int{1, 3} {
		f := newTwoFolders(t)
		for i := range pages {
			f.service.send(sourceIn(1, i), []byte("waiting"))
		}
		f.service.status()
		first, second, cursor := f.dbs[0].dump(), f.dbs[1].dump(), Cursor(0)
		for range pages {
			cursor = testkit.Must(f.service.Read(t.Context(), cursor, 1))[0].Cursor
		}
		path := filepath.Join(f.dir, "service")
		left := testkit.Must(os.ReadFile(path))
		f.restart(first, second, func() { testkit.Must(0, os.WriteFile(path, left, 0o600)) })
		if texts, _ := f.service.serve(cursor); len(texts) > 0 {
			t.Errorf("after %d pages the service got %q again", pages, texts)
		}
	}
}

// The dumps have the terms of a process that started just before the service's was killed.
func TestAKillSoonAfterAnothersStartMakesNoRestoreRepeat(t *testing.T) {
	f := newTwoFolders(t)
	f.service.send(sourceIn(1, 0), []byte("read"))
	_, cursor := f.service.serve(0)
	testkit.Must(0, f.spare.Close())
	f.spare = startWithLedger(t, []kv.DB{f.dbs[0], f.dbs[1]}, filepath.Join(f.dir, "spare"), f.now.Add(2*time.Minute))
	f.spare.status()
	testkit.Must(0, f.service.Announce(t.Context(), "present"))
	f.service.log.ledger.path, f.service.log.ledger.stamped = "", false
	f.restart(f.dbs[0].dump(), f.dbs[1].dump())
	if texts, _ := f.service.serve(cursor); len(texts) > 0 {
		t.Errorf("the service got %q again", texts)
	}
}

func TestAProcessThatHangsWithTheLedgerStopsNoReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, cursor := newTwoFolders(t), Cursor(0)
		path, began := filepath.Join(f.dir, "service"), time.Now()
		unlocks := []func(){testkit.Must(config.TryLock(path, "ledger")), testkit.Must(config.TryLock(path, "update"))}
		for i := range 5 {
			f.service.send(sourceIn(1, i), []byte("text"))
			_, cursor = f.service.serve(cursor)
		}
		if waited := time.Since(began); waited > 2*lockPatience {
			t.Errorf("reading took %v", waited)
		}
		for _, unlock := range unlocks {
			unlock()
		}
		testkit.Must(f.service.Sweep(t.Context()))
		if _, read := openLedger(path, f.service.Logger).lastRead(); read.Given != cursor {
			t.Errorf("the file has the mark %d, and not %d", read.Given, cursor)
		}
	})
}
