package embedded

import (
	"hash/maphash"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"lanternpost/internal/base/kv"
)

const (
	// The filter takes at most one part in filterPart of a database's memory.
	filterPart = 16
	// A filter has leastWords for the memtables, and a word for every bytesForAWord of tables, which is about one key.
	leastWords, bytesForAWord = 32 << 10, 50
	// With uselessBytes of tables for each word, it would pass most keys.
	uselessBytes = 1500
	// A read that finds nothing costs about as much as a walk over bytesForAMiss of tables.
	bytesForAMiss, leastMisses = 1 << 10, 4096
	// filterStep bounds how long the walk holds up a reopening.
	filterStep = 4096
)

// absences spares transactions most reads of keys that the tables in kv.MostlyMissed lack. Each would
// otherwise search every level, and read a block of the last, so a message would cost more as the store grows.
//
// Its filter is only in memory. It is made anew once the reads that it has failed to spare have cost as much as that does.
type absences struct {
	mostWords int

	mu            sync.Mutex
	current, next keyFilter // the second is being made
	misses, size  int64     // since the last was made, and the tables' bytes then
	making        bool
}

// keyFilter is a Bloom filter in which each key's bits share a word. A nil one may have any key.
type keyFilter []uint64

var keySeed = maphash.MakeSeed()

func (f keyFilter) bitsOf(key []byte) (word *uint64, bits uint64) {
	sum := maphash.Bytes(keySeed, key)
	for shift := 0; shift < 30; shift += 6 {
		bits |= 1 << (sum >> shift % 64)
	}
	return &f[sum>>32*uint64(len(f))>>32], bits
}

func (f keyFilter) add(key []byte) {
	if f != nil {
		word, bits := f.bitsOf(key)
		*word |= bits
	}
}

func (f keyFilter) lacks(key []byte) bool {
	if f == nil {
		return false
	}
	word, bits := f.bitsOf(key)
	return *word&bits != bits
}

func isMostlyMissed(key []byte) bool { return strings.IndexByte(kv.MostlyMissed, key[0]) >= 0 }

// add follows a commit, whether or not that has succeeded. So a filter that is being made has each key from here or from its walk.
func (a *absences) add(writes []kv.Pair) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.current == nil && a.next == nil {
		return
	}
	for _, pair := range writes {
		if pair.Value != nil && isMostlyMissed(pair.Key) {
			a.current.add(pair.Key)
			a.next.add(pair.Key)
		}
	}
}

func (a *absences) includes(key []byte) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.current.lacks(key)
}

// getUnlessAbsent is get, for a key that no commit is writing.
func (d *database) getUnlessAbsent(key []byte) ([]byte, error) {
	a := &d.absences
	if !isMostlyMissed(key) {
		return d.get(key)
	} else if a.includes(key) {
		return nil, nil
	}
	value, err := d.get(key)
	if value == nil && err == nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.misses++; !a.making && a.misses > leastMisses+a.size/bytesForAMiss {
			a.making = true
			go d.makeFilter()
		}
	}
	return value, err
}

// makeFilter keeps the present one if it cannot read every key.
func (d *database) makeFilter() {
	a := &d.absences
	size, err := d.bytesIn(kv.MostlyMissed)
	if words := min(leastWords+int(size/bytesForAWord), a.mostWords); err == nil && size < int64(words)*uselessBytes {
		a.mu.Lock()
		a.next = make(keyFilter, words)
		a.mu.Unlock()
	}
	for _, table := range []byte(kv.MostlyMissed) {
		for from := []byte{table}; from != nil && err == nil && a.next != nil; {
			from, err = d.fillFilter(from, []byte{table + 1})
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil {
		a.current = a.next
	}
	a.next, a.misses, a.size, a.making = nil, 0, size, false
}

// bytesIn returns about how much of Pebble's files some tables take.
func (d *database) bytesIn(tables string) (total int64, _ error) {
	err := d.use(func(db *pebble.DB) error {
		for _, table := range []byte(tables) {
			size, err := db.EstimateDiskUsage([]byte{table}, []byte{table + 1})
			if total += int64(size); err != nil {
				return err
			}
		}
		return nil
	})
	return total, err
}

// fillFilter adds the first keys in [from, to) to the next filter. It returns where the rest begin, or nil.
func (d *database) fillFilter(from, to []byte) (rest []byte, _ error) {
	a := &d.absences
	err := d.use(func(db *pebble.DB) error {
		iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
		if err != nil {
			return err
		}
		for count, more := 0, iterator.First(); more; count, more = count+1, iterator.Next() {
			if count == filterStep {
				rest = append(rest, iterator.Key()...)
				break
			}
			a.mu.Lock()
			a.next.add(iterator.Key())
			a.mu.Unlock()
		}
		return iterator.Close()
	})
	return rest, err
}
