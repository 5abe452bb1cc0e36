package embedded

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func hashKey(number int) []byte {
	return binary.BigEndian.AppendUint64([]byte{kv.MostlyMissed[number%len(kv.MostlyMissed)]}, uint64(number)*0x9e3779b97f4a7c15)
}

func (a *absences) isSettled() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.current != nil && !a.making
}

// Filters are made again and again meanwhile, since these are too small to spare many reads.
func TestNoFilterHidesARowThatIsWrittenAsItIsMade(t *testing.T) {
	t.Parallel()
	u := testkit.Must(OpenUnsynced(roomyDisk{vfs.NewMem()}, "", MaxMemory, slog.New(slog.DiscardHandler)))
	defer u.Close()
	u.mostHeld, u.db.records.capacity, u.db.absences.mostWords = 0, 0, 1<<10
	random := rand.New(rand.NewPCG(1, 2))
	for written := range 30_000 {
		if testkit.Must(0, u.Apply([]kv.Pair{{Key: hashKey(written), Value: []byte{1}}})); written == 10_000 {
			testkit.Must(0, u.Reclaim(t.Context()))
		}
		values := testkit.Must(u.GetCached(t.Context(), hashKey(random.IntN(written+1)), hashKey(max(0, written-random.IntN(500))), hashKey(written+1)))
		if values[0] == nil || values[1] == nil || values[2] != nil {
			t.Fatalf("after %d rows, it reads %v", written, values)
		}
	}
	testkit.Eventually(t, "a filter", u.db.absences.isSettled)
	for number := range 30_000 {
		if u.db.absences.includes(hashKey(number)) {
			t.Fatalf("the filter lacks row %d", number)
		}
	}
}

func TestMostReadsOfMissingRowsTouchNoTable(t *testing.T) {
	t.Parallel()
	const rows = 20_000
	d := testkit.Must(Open(roomyDisk{vfs.NewMem()}, "", MaxMemory, slog.New(slog.DiscardHandler))).(*database)
	defer d.Close()
	var writes []kv.Pair
	for number := range rows {
		writes = append(writes, kv.Pair{Key: hashKey(number), Value: []byte{1}})
	}
	for blob := range 8 { // a backlog does not put the filter off
		testkit.Must(0, change(t, d, blob, true))
	}
	testkit.Must(0, d.Update(t.Context(), func(kv.Tx) (kv.Changes, error) { return kv.Changes{Writes: writes}, nil }))
	testkit.Must(0, d.Reclaim(t.Context()))
	testkit.Must(d.Free())
	blocksFor := func(first, count int) int64 {
		before := d.db.Metrics().BlockCache
		for number := first; number < first+count; number++ {
			if found := testkit.Must(d.Cached().Get(t.Context(), hashKey(number)))[0] != nil; found != (number < rows) {
				t.Fatalf("row %d is found: %v", number, found)
			}
		}
		after := d.db.Metrics().BlockCache
		return after.Hits + after.Misses - before.Hits - before.Misses
	}
	blocksFor(rows, 2*leastMisses)
	testkit.Eventually(t, "a filter", d.absences.isSettled)
	if blocks := blocksFor(2*rows, rows); blocks > rows/50 {
		t.Errorf("%d missing rows took %d blocks", rows, blocks)
	}
	blocksFor(0, rows)
}
