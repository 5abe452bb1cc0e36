package embedded

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
)

func TestAFullDiskHoldsNoCallAndNoStop(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	db := openTroubled(func(op, name string, _ int64) error {
		if full.Load() && op == "write" && isLog(name) {
			return syscall.ENOSPC
		}
		return nil
	})
	defer full.Store(false)
	fails := func(what string, want error, call func() error) {
		t.Helper()
		outcome := make(chan error, 1)
		go func() { outcome <- call() }()
		testkit.Eventually(t, what, func() bool { return len(outcome) > 0 })
		if err := <-outcome; !errors.Is(err, want) {
			t.Fatalf("%s gave %v", what, err)
		}
	}
	var last kv.Tx
	look := func() error {
		return db.Update(t.Context(), kv.Turn{}, [][]byte{[]byte("m")}, func(tx kv.Tx) (kv.Changes, error) { last = tx; return kv.Changes{}, nil })
	}
	commit := func() error { return put(t, db, "m", []byte{1}) }
	full.Store(true)
	fails("a commit", kv.ErrUnavailable, commit)
	fails("a read of what is not yet durable", kv.ErrUnavailable, look)
	full.Store(false)
	if testkit.Eventually(t, "a read", func() bool { return look() == nil }); !last.Interrupted || last.Expected[0] == nil {
		t.Errorf("once there is space, a transaction sees %+v", last)
	}
	full.Store(true)
	fails("another commit", kv.ErrUnavailable, commit)
	fails("reclaiming", kv.ErrFull, func() error { return db.Reclaim(t.Context()) })
	fails("a stop", kv.ErrFull, db.Close)
}
