package relayd

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	_ "lanternpost/internal/testkit/seeded"
)

// Whatever the delay in publishing, a listed key is held. Without outages, none outlives its day by much.
func TestOnionKeysRotateSafely(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		id, now := keys.ID{1}, time.Unix(2e9, 0)
		epoch := time.Duration(rapid.IntRange(3, 24).Draw(t, "hours")) * time.Hour
		outages := rapid.Bool().Draw(t, "outages")
		ring := onionKeys(nil).next(nil, id, now, freshSecret())
		pipeline := [][32]byte{ring[0].public(), ring[0].public()} // the keys of this epoch and the next
		var before [32]byte
		for number := range uint64(40) {
			doc := &consensus.Document{Epoch: number + 1, Relays: []consensus.Relay{{ID: id, OnionKey: pipeline[0]}}}
			ring = ring.next(doc, id, now, freshSecret())
			for _, needed := range [][32]byte{before, pipeline[0], pipeline[1]} {
				if needed != [32]byte{} && !slices.ContainsFunc(ring, func(k onionKey) bool { return k.public() == needed }) {
					t.Fatalf("epoch %d: erased a key in use", doc.Epoch)
				}
			}
			age := now.Sub(time.Unix(ring[0].MadeAt, 0))
			if len(ring) > maxOnionKeys || !outages && age > onionKeyLife+8*epoch {
				t.Fatalf("epoch %d: %d keys, the oldest %v old", doc.Epoch, len(ring), age)
			}
			published := ring[len(ring)-1].public()
			if outages && rapid.IntRange(0, 9).Draw(t, "cut off") < 7 {
				published = pipeline[1]
			}
			before, pipeline, now = pipeline[0], [][32]byte{pipeline[1], published}, now.Add(epoch)
		}
	})
}

func TestSavingOverwritesOldKeys(t *testing.T) {
	path := filepath.Join(t.TempDir(), onionFile)
	both := onionKeys{{Secret: freshSecret(), MadeAt: 1, NeededIn: 2}, {Secret: freshSecret(), MadeAt: 3}}
	if err := both.save(path); err != nil || !slices.Equal(testkit.Must(loadOnionKeys(path)), both) {
		t.Fatalf("the keys did not survive saving: %v", err)
	}
	old := testkit.Must(os.Open(path))
	defer old.Close()
	if err := both[1:].save(path); err != nil {
		t.Fatal(err)
	}
	if bytes.Contains(append(testkit.Must(io.ReadAll(old)), testkit.Must(os.ReadFile(path))...), both[0].Secret[:]) {
		t.Error("the dropped key is still on disk")
	}
}

func FuzzOnionKeyFile(f *testing.F) {
	f.Add(append([]byte(onionFileTag), make([]byte, 48)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if ring := parseOnionKeys(data); len(ring) > maxOnionKeys || len(ring) > 0 && len(data) != len(onionFileTag)+48*len(ring) {
			t.Errorf("%d bytes gave %d keys", len(data), len(ring))
		}
	})
}

func TestAKeyOutlastsASkipOfEpochsNumbers(t *testing.T) {
	for skip := uint64(4); skip < 9; skip++ {
		id, now := keys.ID{1}, time.Unix(2e9, 0)
		ring := onionKeys{{Secret: freshSecret(), MadeAt: now.Add(-onionKeyLife).Unix()}}
		old := ring[0].public()
		var last *consensus.Document
		follow := func(epoch uint64, listed [32]byte) (keepsOld bool) {
			doc := &consensus.Document{Epoch: epoch, Relays: []consensus.Relay{{ID: id, OnionKey: listed}}}
			if last != nil {
				doc.Parent = last.Hash()
			}
			ring, last = ring.acrossSkip(last, doc).next(doc, id, now, freshSecret()), doc
			return ring[0].public() == old
		}
		follow(10, old)
		fresh := ring[len(ring)-1].public()
		if follow(10+skip, fresh); !follow(10+skip, fresh) { // a relay looks at each consensus often
			t.Errorf("a skip of %d has erased the key that its parent lists", skip)
		}
		for later := range uint64(onionKeyGrace + 1) {
			follow(11+skip+later, fresh)
		}
		if len(ring) != 1 {
			t.Errorf("after a skip of %d, the old key stays", skip)
		}
	}
}
