package embedded

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

var (
	stormSeeds = flag.Uint64("storms", 3, "how many storms to play")
	firstStorm = flag.Uint64("first-storm", 0, "the seed of the first")
)

// A storm is a few lives of one store. Each begins with what a power cut, at any call to the disk, has left of the last.
// Other cuts are only judged: as they are, and again with one file damaged.
func TestStormsOfPowerCutsAndDamage(t *testing.T) {
	for seed := *firstStorm; seed < *firstStorm+*stormSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playStorm(t, seed, false) })
		if seed%3 == 2 {
			t.Run(fmt.Sprint(seed, " holding nothing"), func(t *testing.T) { playStorm(t, seed, true) })
		}
	}
}

func playStorm(t *testing.T, seed uint64, holdsNothing bool) {
	t.Parallel()
	s := &storm{t: t, random: rand.New(rand.NewPCG(seed, 1)), unsynced: seed%3 == 2, holdsNothing: holdsNothing}
	last := powerCut{files: folder{}, allowed: []rows{{}}}
	for range 3 {
		cuts := s.live(last)
		for _, cut := range cuts {
			s.judge(cut)
			s.judgeDamaged(cut)
		}
		last = cuts[s.random.IntN(len(cuts))]
	}
}

type storm struct {
	t            *testing.T
	random       *rand.Rand
	unsynced     bool // the store is a replica's state
	holdsNothing bool // in memory, as on a disk that is short of room
	values       uint32
}

// rows are all that a store holds.
type rows map[string][]byte

// powerCut is what was left, and each state from the last that was saved to the last that was begun.
type powerCut struct {
	files   folder
	allowed []rows
}

// stormStore is either kind of database.
type stormStore struct {
	eitherStore
	lone    kv.DB
	replica *Unsynced
}

type eitherStore interface {
	kv.Reader
	Reclaim(context.Context) error
	Close() error
}

func (s *storm) open(files vfs.FS, dir string) (stormStore, error) {
	const memory = 4 << 20 // so that logs become tables by themselves
	if s.unsynced {
		db, err := OpenUnsynced(files, dir, memory, slog.New(slog.DiscardHandler))
		if err != nil {
			return stormStore{}, err
		}
		if s.holdsNothing {
			db.mostHeld = 0
		}
		return stormStore{eitherStore: db, replica: db}, nil
	}
	db, err := Open(files, dir, memory, slog.New(slog.DiscardHandler))
	return stormStore{eitherStore: db, lone: db}, err
}

// stormKeys are those of some records, and of twice as many pieces.
var stormKeys = func() (keys [][]byte) {
	for i := range 36 {
		keys = append(keys, fmt.Appendf(nil, "%c%024d", "cll"[i%3], i))
	}
	return keys
}()

// valueMark and the value's number come in every sector of a value, so that any part of it is found in a file.
var valueMark = []byte("\x93value\xf1")

func (s *storm) value(size int) []byte {
	s.values++
	var value []byte
	for len(value) < size {
		if len(value)%(diskSector/2) < 8 {
			value = binary.BigEndian.AppendUint32(append(value, valueMark...), s.values)
			value = binary.BigEndian.AppendUint32(value, ^s.values)
		}
		value = binary.BigEndian.AppendUint64(value, s.random.Uint64())
	}
	if size < len(valueMark)+8 { // a neighbour in a file could complete part of a mark
		clear(value)
	}
	return value[:size]
}

func (s *storm) writes() (writes []kv.Pair) {
	for _, i := range s.random.Perm(len(stormKeys))[:1+s.random.IntN(5)] {
		pair := kv.Pair{Key: stormKeys[i]}
		switch kind := s.random.IntN(10); {
		case kind < 3:
		case kind < 8 && pair.Key[0] == kv.PieceTable:
			pair.Value = s.value(min(kv.PieceBytes, 1+s.random.IntN(2*kv.PieceBytes)))
		default:
			pair.Value = s.value(1 + s.random.IntN(1<<s.random.IntN(15)))
		}
		writes = append(writes, pair)
	}
	return writes
}

// commit reports whether the writes are saved.
func (s *storm) commit(db stormStore, writes []kv.Pair) bool {
	if !s.unsynced {
		testkit.Must(0, db.lone.Update(s.t.Context(), func(kv.Tx) (kv.Changes, error) { return kv.Changes{Writes: writes}, nil }))
		return true
	}
	overwritten := kv.Pair{Key: writes[0].Key, Value: s.value(1 + s.random.IntN(32<<10))}
	testkit.Must(0, db.replica.Apply(append([]kv.Pair{overwritten}, writes...)[s.random.IntN(2):]))
	return s.random.IntN(4) == 0 && testkit.Must(true, db.replica.Sync())
}

// live opens, changes, reclaims and closes a store, and returns some cuts that it could have met.
func (s *storm) live(from powerCut) (cuts []powerCut) {
	disk, cutting := newPowerDisk(s.t, from.files), rand.New(rand.NewPCG(s.random.Uint64(), 2))
	var allowed atomic.Pointer[[]rows]
	allowed.Store(&from.allowed)
	cut := func() { cuts = append(cuts, powerCut{disk.cut(cutting), *allowed.Load()}) }
	disk.changed = func() {
		if cutting.IntN(40) == 0 {
			cut()
		}
	}
	db := testkit.Must(s.open(disk, disk.dir))
	now := s.wantOneOf(db, from.allowed, "")
	allowed.Store(&[]rows{now}) // it may have been read by now
	var reclaiming sync.WaitGroup
	for range 30 {
		writes := s.writes()
		now = maps.Clone(now)
		for _, pair := range writes {
			now[string(pair.Key)] = pair.Value
		}
		allowed.Store(new(append(slices.Clone(*allowed.Load()), now)))
		if s.commit(db, writes) {
			allowed.Store(&[]rows{now})
		}
		switch s.random.IntN(12) {
		case 0:
			reclaiming.Wait()
			reclaiming.Go(func() { testkit.Must(0, db.Reclaim(s.t.Context())) })
		case 1, 2:
			s.wantOneOf(db, []rows{now}, "")
		case 3: // just after a receipt
			_ = disk.do(func() error { cut(); return nil })
		}
	}
	reclaiming.Wait()
	testkit.Must(0, db.Close())
	cut()
	return cuts
}

// wantOneOf returns the state that a store is in. Only one with damage may fail to read a row.
func (s *storm) wantOneOf(db stormStore, allowed []rows, damage string) rows {
	s.t.Helper()
	allowed = slices.Clone(allowed)
	patience := 2 // Pebble takes up to a second over each damaged block
	for _, i := range rand.New(rand.NewPCG(uint64(len(damage)), 3)).Perm(len(stormKeys)) {
		key := stormKeys[i]
		got, err := db.Get(s.t.Context(), key)
		pairs, scanErr := db.Scan(s.t.Context(), key, append(bytes.Clone(key), 0), 2)
		if err = errors.Join(err, scanErr); damage != "" && errors.Is(err, kv.ErrDamaged) {
			if patience--; patience == 0 && strings.Contains(damage, ".sst") {
				break
			}
			continue
		} else if err != nil {
			s.t.Fatalf("reading %s%s: %v", key, damage, err)
		} else if len(pairs) != min(1, len(got[0])) || len(pairs) == 1 && (!bytes.Equal(pairs[0].Key, key) || !bytes.Equal(pairs[0].Value, got[0])) {
			s.t.Fatalf("a scan disagrees about %s%s", key, damage)
		}
		if allowed = slices.DeleteFunc(allowed, func(r rows) bool { return !bytes.Equal(r[string(key)], got[0]) }); len(allowed) == 0 {
			s.t.Fatalf("%s has %d bytes that fit no state since the last that was saved%s", key, len(got[0]), damage)
		}
	}
	return allowed[0]
}

// judge wants all that was saved, and after a reclaiming nothing else in the files.
func (s *storm) judge(cut powerCut) {
	disk := newPowerDisk(s.t, cut.files)
	defer os.RemoveAll(disk.dir)
	db, err := s.open(disk, disk.dir)
	if err != nil {
		s.t.Fatal("after a power cut: ", err)
	}
	held := map[uint32]bool{}
	for _, value := range s.wantOneOf(db, cut.allowed, "") {
		maps.Copy(held, valuesIn(value))
	}
	testkit.Must(0, db.Reclaim(s.t.Context()))
	s.wantOneOf(db, cut.allowed, "")
	testkit.Must(0, db.Close())
	for name, content := range folderOf(&smallDisk{FS: disk, dir: disk.dir}) {
		for number := range valuesIn(content) {
			if !held[number] {
				s.t.Fatalf("%s has part of value %d, which is deleted or was never saved", name, number)
			}
		}
	}
}

func valuesIn(content []byte) map[uint32]bool {
	numbers := map[uint32]bool{}
	for _, rest := range bytes.Split(content, valueMark)[1:] {
		if len(rest) >= 8 && binary.BigEndian.Uint32(rest) == ^binary.BigEndian.Uint32(rest[4:]) {
			numbers[binary.BigEndian.Uint32(rest)] = true
		}
	}
	return numbers
}

// judgeDamaged wants a store that is refused, or gives no wrong answer.
func (s *storm) judgeDamaged(cut powerCut) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(cut.files)), func(name string) bool { return len(cut.files[name]) == 0 })
	if len(names) == 0 {
		return
	}
	name := names[s.random.IntN(len(names))]
	if log := cut.files.newest(isLog); len(cut.files[log]) > 0 && s.random.IntN(2) == 0 {
		name = log
	}
	content, how := s.damaged(cut.files[name])
	disk := newPowerDisk(s.t, cut.files.with(name, content))
	defer os.RemoveAll(disk.dir)
	db, err := s.open(disk, disk.dir)
	if err != nil {
		return
	}
	defer db.Close()
	how = fmt.Sprintf(", when %s %s", name, how)
	s.wantOneOf(db, cut.allowed, how)
	if !isTable(name) { // which has tests of its own
		_ = db.Reclaim(s.t.Context()) // it may meet the damage
		s.wantOneOf(db, cut.allowed, how+", after reclaiming")
	}
}

// damaged often aims at the file's last value, where damage is most like a torn write.
func (s *storm) damaged(whole []byte) (content []byte, how string) {
	content, at := bytes.Clone(whole), s.random.IntN(len(whole))
	if last := bytes.LastIndex(whole, valueMark); last >= 0 && s.random.IntN(2) == 0 {
		at = max(0, last-s.random.IntN(80))
	}
	start := at - at%diskSector
	sector := content[start:min(len(content), start+diskSector)]
	switch s.random.IntN(7) {
	case 0:
		return nil, "is missing"
	case 1:
		content, how = content[:at], "is cut short"
	case 2:
		clear(sector)
		how = "has a sector of zeros"
	case 3:
		clear(content[start:])
		how = "ends in zeros"
	case 4:
		copy(sector, s.value(diskSector))
		how = "has a garbled sector"
	default:
		content[at] ^= 1 << s.random.IntN(8)
		how = "has a wrong bit"
	}
	return content, fmt.Sprintf("%s at %d of %d", how, at, len(whole))
}
