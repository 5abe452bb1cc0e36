package embedded

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
)

func TestATransactionReadsWhatWasLastWritten(t *testing.T) {
	db := testkit.Must(newDisk(t, 1<<30).open())
	defer db.Close()
	random, saved, errAbandoned := rand.New(rand.NewPCG(1, 2)), map[byte][]byte{}, errors.New("abandoned")
	for range 2000 {
		model := maps.Clone(saved)
		err := db.Update(t.Context(), nil, func(tx kv.Tx) error {
			for range 6 {
				name := byte(random.IntN(4))
				key := []byte{'A', name}
				switch random.IntN(12) {
				case 0:
					tx.Delete(key)
					delete(model, name)
				case 1:
					testkit.Must(0, tx.DeleteRange(t.Context(), key, []byte{'A', name + 2}))
					delete(model, name)
					delete(model, name+1)
				case 2, 3, 4:
					model[name] = bytes.Repeat([]byte{byte(random.IntN(256))}, []int{0, 8, 8, maxRecordBytes + 1}[random.IntN(4)])
					tx.Put(key, model[name])
				default:
					value := testkit.Must(tx.Get(t.Context(), key))
					if !bytes.Equal(value, model[name]) || (value == nil) != (model[name] == nil) {
						t.Fatalf("read %#v, not %#v", value, model[name])
					}
					clear(value) // it is the caller's
				}
			}
			if random.IntN(5) == 0 {
				return errAbandoned
			}
			return nil
		})
		if err == nil {
			saved = model
		}
	}
}

func TestTheRecordCacheIsBounded(t *testing.T) {
	cache := recordCache{}
	for i := range 3 * maxRecords {
		cache.add([]byte{byte(i), byte(i >> 8)}, []byte{1})
		if len(cache) > maxRecords {
			t.Fatalf("it holds %d records", len(cache))
		}
	}
}
