package embedded

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func TestAFullDiskHoldsNoCallAndNoStop(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	var pauses atomic.Int64 // a clock that a busy machine slows too
	db := openTroubled(func(op, name string, _ int64) error {
		if full.Load() && op == "write" && isLog(name) {
			pauses.Add(1)
			return syscall.ENOSPC
		}
		return nil
	})
	defer full.Store(false)
	fails := func(what string, want error, call func() error) {
		t.Helper()
		outcome := make(chan error, 1)
		var waited int64
		go func() {
			before := pauses.Load()
			err := call()
			waited = pauses.Load() - before
			outcome <- err
		}()
		testkit.Eventually(t, what, func() bool { return len(outcome) > 0 })
		if err := <-outcome; !errors.Is(err, want) || time.Duration(waited)*ballastPause > 5*time.Second {
			t.Fatalf("%s gave %v after %d pauses", what, err, waited)
		}
	}
	var last kv.Tx
	var read [][]byte
	look := func() error {
		return db.Update(t.Context(), func(tx kv.Tx) (_ kv.Changes, err error) {
			last = tx
			read, err = tx.Get(t.Context(), []byte("m"))
			return kv.Changes{}, err
		})
	}
	commit := func() error { return put(t, db, "m", []byte{1}) }
	full.Store(true)
	fails("a commit", kv.ErrUnavailable, commit)
	fails("a read of what is not yet durable", kv.ErrUnavailable, look)
	full.Store(false)
	if testkit.Eventually(t, "a read", func() bool { return look() == nil }); !last.Interrupted || read[0] == nil {
		t.Errorf("once there is space, a transaction sees %+v", last)
	}
	full.Store(true)
	fails("another commit", kv.ErrUnavailable, commit)
	fails("reclaiming", kv.ErrFull, func() error { return db.Reclaim(t.Context()) })
	fails("a stop", kv.ErrFull, db.Close)
}
