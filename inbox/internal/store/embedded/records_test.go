package embedded

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func TestATransactionReadsWhatWasLastWritten(t *testing.T) {
	db := testkit.Must(newDisk(t, 1<<30).open())
	defer db.Close()
	db.(*database).records.capacity = 6 * recordCost
	random, saved, errAbandoned := rand.New(rand.NewPCG(1, 2)), map[byte][]byte{}, errors.New("abandoned")
	for range 2000 {
		var writes []kv.Pair
		err := db.Update(t.Context(), func(tx kv.Tx) (kv.Changes, error) {
			for name := range byte(4) {
				key := []byte{'A', name}
				if value := testkit.Must(tx.Get(t.Context(), key))[0]; !bytes.Equal(value, saved[name]) || (value == nil) != (saved[name] == nil) {
					t.Fatalf("read %#v, not %#v", value, saved[name])
				}
				switch random.IntN(4) {
				case 0:
					writes = append(writes, kv.Pair{Key: key})
				case 1, 2:
					size := []int{0, 8, 8, maxRecordBytes + 1}[random.IntN(4)]
					writes = append(writes, kv.Pair{Key: key, Value: bytes.Repeat([]byte{byte(random.IntN(256))}, size)})
				}
			}
			if random.IntN(5) == 0 {
				return kv.Changes{Writes: writes}, errAbandoned
			}
			return kv.Changes{Writes: writes}, nil
		})
		for _, pair := range writes {
			if err == nil {
				saved[pair.Key[1]] = pair.Value
			}
		}
		db.(kv.Peeker).Peek(func(held kv.Reader) {
			for name := range byte(4) {
				if values, err := held.Get(t.Context(), []byte{'A', name}); err == nil && !reflect.DeepEqual(values[0], saved[name]) {
					t.Fatalf("peeked at %#v, not %#v", values[0], saved[name])
				}
			}
		})
	}
}

func TestAScanOfTheLogIsTheSameThroughTheCache(t *testing.T) {
	db := testkit.Must(newDisk(t, 1<<30).open()).(*database)
	defer db.Close()
	db.records.capacity = 120 * recordCost
	random := rand.New(rand.NewPCG(3, 4))
	key := func() []byte { return []byte{0: kv.LogTable, 8: byte(random.IntN(40))} }
	for i := range 1000 {
		value := [][]byte{nil, {}, {byte(i)}, {byte(i)}, make([]byte, maxRecordBytes+1)}[random.IntN(5)]
		testkit.Must(0, put(t, db, string(key()), value))
		from, to, limit := key(), key(), 1+random.IntN(40)
		if got, want := testkit.Must(db.Cached().Scan(t.Context(), from, to, limit)), testkit.Must(db.Scan(t.Context(), from, to, limit)); len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) {
			t.Fatalf("from %x to %x it gave %d rows, and the database %d", from, to, len(got), len(want))
		}
	}
}

func TestTheRecordCacheIsBoundedAndKeepsWhatIsInUse(t *testing.T) {
	db := testkit.Must(newDisk(t, 1<<30).open()).(*database)
	defer db.Close()
	const most = 100
	db.records.capacity = most * recordCost
	from, busy := cachedReader{db}, []byte("Abusy")
	for i := range 10 * most {
		testkit.Must(from.Get(t.Context(), busy, []byte{'A', byte(i), byte(i >> 8)}))
		db.Peek(func(held kv.Reader) { testkit.Must(held.Get(t.Context(), busy)) })
		if held := len(db.records.lasting.young) + len(db.records.lasting.old); held > most {
			t.Fatalf("it holds %d records", held)
		}
	}
}

func TestABacklogPushesNoRecordOutOfTheCache(t *testing.T) {
	db := testkit.Must(Open(roomyDisk{vfs.NewMem()}, "", MaxMemory, slog.New(slog.DiscardHandler))).(*database)
	defer db.Close()
	const most = 100
	db.records.capacity = most * recordCost
	record := []byte("c record")
	testkit.Must(db.Cached().Get(t.Context(), record))
	for i := range 5 * most {
		testkit.Must(0, put(t, db, string([]byte{kv.LogTable, byte(i >> 8), byte(i)}), []byte{1}))
	}
	db.Peek(func(held kv.Reader) {
		if _, err := held.Get(t.Context(), record); err != nil {
			t.Error(err)
		}
	})
	if held := len(db.records.passing.young) + len(db.records.passing.old); held > most/2 {
		t.Errorf("it holds %d messages", held)
	}
}
