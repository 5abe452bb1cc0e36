package embedded

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/golang/snappy"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func TestADeletedRowLeavesADamagedTable(t *testing.T) {
	disk, secret := newDisk(t, 1<<30), testkit.Random(40)
	db := testkit.Must(disk.open())
	testkit.Must(0, errors.Join(change(t, db, 0, true), put(t, db, "Iz", secret), db.Reclaim(t.Context()), db.Close()))
	files := folderOf(disk)
	for name, content := range files {
		if isTable(name) && len(content) > len(blobContent) {
			files[name] = flipped(content, 1000)
		}
	}
	disk = files.disk(t)
	db = testkit.Must(disk.open())
	testkit.Must(0, put(t, db, "Iz", nil))
	err := errors.Join(db.Reclaim(t.Context()), db.Close())
	for name, content := range folderOf(disk) {
		if bytes.Contains(content, secret) {
			t.Errorf("a deleted row from a whole block is still in %s: %v", name, err)
		}
	}
}

// readableIn returns all of a disk's files, and the content of their sound blocks.
func readableIn(disk *smallDisk) (all []byte) {
	for name, content := range folderOf(disk) {
		if all = append(all, content...); isTable(name) {
			blocks, _ := blocksOf(content)
			for _, b := range blocks {
				all = append(all, b.unpack()...)
			}
		}
	}
	return all
}

func TestBlankingErasesWhatIsDeletedAndChangesNoRead(t *testing.T) {
	for _, seed := range []uint64{0, 1, 11, 43, 50} { // with the last three, zeros do not fit
		t.Run(fmt.Sprint(seed), func(t *testing.T) { testBlanking(t, rand.New(rand.NewPCG(seed, 0)), seed%2 == 0) })
	}
}

func testBlanking(t *testing.T, random *rand.Rand, inLastLevel bool) {
	const rows, markBytes = 600, 16
	keyOf := func(row int) []byte { return fmt.Appendf(nil, "I%04d", row) }
	text := func() []byte {
		return fmt.Appendf(nil, "%016x%s", random.Uint64(), bytes.Repeat([]byte(" the minutes"), random.IntN(30)))
	}
	disk, values := newDisk(t, 1<<30), make([][]byte, rows)
	db := testkit.Must(disk.open())
	write := func(which []int, value func() []byte) {
		var writes []kv.Pair
		for _, row := range which {
			values[row] = value()
			writes = append(writes, kv.Pair{Key: keyOf(row), Value: values[row]})
		}
		testkit.Must(0, db.Update(t.Context(), func(kv.Tx) (kv.Changes, error) { return kv.Changes{Writes: writes}, nil }))
	}
	readable := func() (sound []int) {
		for row, want := range values {
			if got, err := db.Get(t.Context(), keyOf(row)); err == nil && bytes.Equal(got[0], want) {
				sound = append(sound, row)
			} else if !errors.Is(err, kv.ErrDamaged) {
				t.Fatalf("row %d is %q: %v", row, got[0], err)
			}
		}
		return sound
	}
	write(random.Perm(rows), text)
	if testkit.Must(0, flushNow(db)); inLastLevel {
		testkit.Must(0, db.Reclaim(t.Context()))
	}
	testkit.Must(0, db.Close())
	files := folderOf(disk)
	for name, content := range files {
		if isTable(name) && len(content) > rows*markBytes {
			files[name] = flipped(content, random.IntN(len(content)/2))
		}
	}
	disk = files.disk(t)
	db = testkit.Must(disk.open())
	sound := readable()
	if len(sound) == rows || len(sound) < rows/2 {
		t.Fatalf("%d rows can be read", len(sound))
	}
	var gone [][]byte
	for round := range 4 {
		chosen := slices.DeleteFunc(slices.Clone(sound), func(int) bool { return random.IntN(64>>(2*round)) > 0 })
		for _, row := range chosen {
			if values[row] != nil {
				gone = append(gone, values[row][:markBytes])
			}
		}
		write(chosen, func() []byte { return [][]byte{nil, nil, text()}[random.IntN(3)] })
		sound = readable() // Pebble reads on past a deleted row, and may then meet the damage
		if err := db.Reclaim(t.Context()); !errors.Is(err, kv.ErrErasedAnyway) {
			t.Errorf("in round %d, reclaiming gave %v", round, err)
		} else if !slices.Equal(readable(), sound) {
			t.Errorf("after round %d, other rows can be read", round)
		}
		testkit.Must(0, db.Close())
		if left := readableIn(disk); slices.ContainsFunc(gone, func(mark []byte) bool { return bytes.Contains(left, mark) }) {
			t.Errorf("after round %d, a deleted text is still in the files", round)
		}
		db = testkit.Must(disk.open())
	}
	write(random.Perm(rows), func() []byte { return nil })
	if err := db.Reclaim(t.Context()); !errors.Is(err, errNotBlanked) || errors.Is(err, kv.ErrErasedAnyway) {
		t.Errorf("with deleted rows in the damaged block, reclaiming gave %v", err)
	}
	testkit.Must(0, db.Close())
}

func FuzzSnappyOfSize(f *testing.F) {
	for _, spare := range []uint16{1, 2, 5, 6, 7, 100, 3000} {
		f.Add(slices.Concat([]byte("a text"), make([]byte, 4000), []byte("another text")), spare)
	}
	f.Fuzz(func(t *testing.T, content []byte, spare uint16) {
		size := len(snappy.Encode(nil, content)) + int(spare)
		if packed := snappyOfSize(content, size); packed != nil && (len(packed) != size || !bytes.Equal(testkit.Must(snappy.Decode(nil, packed)), content)) {
			t.Errorf("%d bytes in place of %d, or other content", len(packed), size)
		}
	})
}
