package embedded

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// busyScheduler has no turn for a compaction that Pebble has picked.
type busyScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	picked func()
}

func (s busyScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.picked()
	return false, nil
}

// A stop interrupts the sweep's reclaiming while a compaction waits, which then gets its turn, or never does.
func TestARewriteThatIsInterruptedAsItStartsDoesNotPanic(t *testing.T) {
	for _, getsItsTurn := range []bool{true, false} {
		running, stop := context.WithCancel(t.Context())
		d := testkit.Must(newDisk(t, 1<<30).open()).(*database)
		scheduler := busyScheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), stop}
		d.options.Experimental.CompactionScheduler, d.options.DisableAutomaticCompactions = scheduler, true
		testkit.Must(0, errors.Join(d.reopen(), put(t, d, "m", []byte{1})))
		if err := d.Reclaim(running); !errors.Is(err, context.Canceled) {
			t.Errorf("reclaiming gave %v", err)
		}
		if getsItsTurn && !d.db.Schedule(scheduler) {
			t.Error("no compaction was waiting")
		}
		testkit.Must(0, d.Close())
	}
}

func TestAStoreMayCloseAtAnyMomentOfItsReclaiming(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 2)), newDisk(t, 1<<30)
	for round := range 60 {
		db := testkit.Must(disk.open())
		if rows := countRows(t, db); rows != round {
			t.Fatalf("%d rows of %d are left", rows, round)
		}
		testkit.Must(0, errors.Join(put(t, db, string([]byte{'m', byte(round)}), []byte{1}), put(t, db, "a", []byte{1})))
		running, stop := context.WithTimeout(t.Context(), time.Duration(random.Int64N(int64(10*time.Millisecond))))
		if err := db.Reclaim(running); err != nil && !errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}
		stop()
		testkit.Must(0, db.Close())
	}
}

func TestAReplicasFlushesWaitForItsNextErasing(t *testing.T) {
	u := testkit.Must(OpenUnsynced(roomyDisk{vfs.NewMem()}, "", MaxMemory, slog.New(slog.DiscardHandler)))
	defer u.Close()
	for range restingFlushes / 2 {
		value := testkit.Random(100)
		testkit.Must(0, errors.Join(u.Apply([]kv.Pair{{Key: []byte("c1"), Value: value}, {Key: []byte("c2"), Value: value}}), u.Sync(), u.db.db.Flush()))
	}
	if m := u.db.db.Metrics(); m.Compact.Count+m.Compact.NumInProgress > 0 {
		t.Error("Pebble has rewritten what the next erasing will")
	}
	if testkit.Must(0, u.Reclaim(t.Context())); sublevels(u.db.db) > 0 {
		t.Error("the erasing has left flushes unmerged")
	}
}
