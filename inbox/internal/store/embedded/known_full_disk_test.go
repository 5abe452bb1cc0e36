//go:build knownbugs

package embedded

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func TestKnownBugFullDiskHoldsCallsAndAStop(t *testing.T) {
	var full atomic.Bool
	db := openTroubled(func(op, name string, _ int64) error {
		if full.Load() && op == "write" && isLog(name) {
			return syscall.ENOSPC
		}
		return nil
	})
	full.Store(true)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = put(t, db, "m", []byte{1}), db.Close()
	}()
	select {
	case <-ended:
	case <-time.After(5 * ballastParts * ballastPause):
		t.Error("a commit and a stop still wait, long after the held space has been given up")
	}
	full.Store(false)
	<-ended
}
