package config

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestUpdatesTakeTurnsAndLeaveNoLock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state", "count")
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for range 10 {
				if err := UpdateSecret(path, func(old []byte) ([]byte, error) { return append(old, '+'), nil }); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	count, _ := os.ReadFile(path)
	if files, _ := os.ReadDir(filepath.Dir(path)); len(count) != 80 || len(files) != 1 {
		t.Errorf("80 updates counted to %d, and left %v", len(count), files)
	}
}

func TestAHolderThatComesStraightBackKeepsNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const write = 31*time.Millisecond + time.Microsecond // so that no look falls on its end
		path := filepath.Join(t.TempDir(), "file")
		ctx, stop := context.WithTimeout(t.Context(), 20*write)
		defer stop()
		var busy sync.WaitGroup
		defer busy.Wait()
		busy.Go(func() {
			for ctx.Err() == nil {
				if unlock, err := Lock(ctx, path, "a"); err == nil {
					time.Sleep(write)
					unlock()
				}
			}
		})
		synctest.Wait()
		began := time.Now()
		unlock, err := Lock(t.Context(), path, "a")
		if err != nil {
			t.Fatal(err)
		} else if unlock(); time.Since(began) > write+lockPoll {
			t.Errorf("it has waited for %v", time.Since(began))
		}
	})
}

func TestASuspendedWaiterHoldsNobodyUp(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	stopAwaiting, _ := TryLock(path, awaitedPrefix+"a")
	defer stopAwaiting()
	ended, end := context.WithCancel(t.Context())
	end()
	for _, ctx := range []context.Context{t.Context(), ended} {
		unlock, err := Lock(ctx, path, "a")
		if err != nil {
			t.Fatal(err)
		}
		unlock()
	}
}

func TestASecondUnlockFreesNobodyElsesLock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	first, _ := Lock(t.Context(), path, "a")
	first()
	second, _ := Lock(t.Context(), path, "a")
	defer second()
	first()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := Lock(ctx, path, "a"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("taking a held lock: %v", err)
	}
}

func TestEraseLeavesOnlyOtherFiles(t *testing.T) {
	dir := t.TempDir()
	kept := map[string]bool{
		"a": false, ".a.123.unfinished": false, ".a.send.lock": false,
		"a.b": true, ".a.b.123.unfinished": true, ".a.b.send.lock": true, ".a.swp": true,
	}
	for name := range kept {
		if err := os.WriteFile(filepath.Join(dir, name), []byte("secret"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(Erase(filepath.Join(dir, "a")), Erase(filepath.Join(dir, "missing", "a"))); err != nil {
		t.Fatal(err)
	}
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if !kept[file.Name()] {
			t.Errorf("%s is left", file.Name())
		}
	}
	if len(files) != 4 {
		t.Errorf("left: %v", files)
	}
}

func TestSweepingRemovesOnlyTheLocksThatNobodyHolds(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	unlock, _ := Lock(t.Context(), path, "held")
	defer unlock()
	if err := os.WriteFile(lockPath(path, "dead"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	SweepLocks(path)
	if left, _ := filepath.Glob(filepath.Join(filepath.Dir(path), ".*")); len(left) != 1 || left[0] != lockPath(path, "held") {
		t.Errorf("left: %q", left)
	}
}
