package embedded

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func TestHeldRowsAreReadAsIfTheyWereWritten(t *testing.T) {
	db := testkit.Must(OpenUnsynced(roomyDisk{vfs.NewMem()}, "", MaxMemory, slog.New(slog.DiscardHandler)))
	defer db.Close()
	var syncing sync.WaitGroup
	defer syncing.Wait()
	random, want := rand.New(rand.NewPCG(1, 2)), map[string][]byte{}
	anyKey := func() []byte { return []byte{byte('c' + random.IntN(3)), byte(random.IntN(40))} }
	for step := range 3000 {
		writes := make([]kv.Pair, 1+random.IntN(6))
		for i := range writes {
			if writes[i].Key = anyKey(); random.IntN(3) > 0 {
				writes[i].Value = fmt.Append(nil, step, i)[:random.IntN(2)*3]
			}
			want[string(writes[i].Key)] = writes[i].Value
		}
		if testkit.Must(0, db.Apply(writes)); random.IntN(20) == 0 {
			syncing.Go(func() { testkit.Must(0, db.Sync()) })
		}
		from, to, limit := anyKey(), anyKey(), 1+random.IntN(30)
		var rows []kv.Pair
		for _, key := range slices.Sorted(maps.Keys(want)) {
			if string(from) <= key && key < string(to) && want[key] != nil && len(rows) < limit {
				rows = append(rows, kv.Pair{Key: []byte(key), Value: want[key]})
			}
		}
		if got := testkit.Must(db.Scan(t.Context(), from, to, limit)); fmt.Sprint(got) != fmt.Sprint(rows) {
			t.Fatalf("step %d scans %v, want %v", step, got, rows)
		}
		got := testkit.Must(db.GetCached(t.Context(), from))[0]
		if !bytes.Equal(got, want[string(from)]) || (got == nil) != (want[string(from)] == nil) {
			t.Fatalf("step %d gets %q, want %q", step, got, want[string(from)])
		}
	}
}

func TestALongScanMissesNoRowBeneathHeldOnes(t *testing.T) {
	db := testkit.Must(OpenUnsynced(roomyDisk{vfs.NewMem()}, "", MaxMemory, slog.New(slog.DiscardHandler)))
	defer db.Close()
	large := make([]byte, kv.ScanBytes)
	testkit.Must(0, db.Apply([]kv.Pair{{Key: []byte("c1"), Value: large}, {Key: []byte("c2"), Value: []byte("second")}}))
	testkit.Must(0, db.Sync())
	testkit.Must(0, db.Apply([]kv.Pair{{Key: []byte("c1")}, {Key: []byte("c3"), Value: []byte("third")}}))
	if got := testkit.Must(db.Scan(t.Context(), []byte("c"), []byte("d"), 9)); len(got) != 2 || string(got[0].Value) != "second" {
		t.Errorf("it scans %q", got)
	}
}

func TestAPieceThatIsSoonDeletedIsNeverWritten(t *testing.T) {
	db := testkit.Must(openIn(t.TempDir()))
	defer db.Close()
	testkit.Must(0, db.Apply([]kv.Pair{{Key: keyOfPiece(0), Value: testkit.Random(kv.PieceBytes)}}))
	testkit.Must(0, db.Apply([]kv.Pair{{Key: keyOfPiece(0)}}))
	if testkit.Must(0, db.Sync()); db.db.disk.pieces.Writes() > 0 {
		t.Error("it was written")
	}
}
