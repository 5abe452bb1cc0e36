package inbox

import (
	"encoding/binary"
	"slices"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/kv"
)

// The writers of all databases take turns within a stretch, and the copy that was read may have lacked the last
// of what some had saved. Each issues the cursors with one remainder by their number, which a Bookmark does
// not know. So a stretch's ends are the last cursors read with each remainder, for every such number.

// divisors are the multiples of a grain, from over half the most times it to the most.
type divisors struct{ grain, most Cursor }

const mostDivisor = store.MaxDatabases * store.WritersOfSeveral

var (
	// One of byWriter is a multiple of any number of writers.
	byWriter = divisors{store.WritersOfSeveral, store.MaxDatabases}
	// byDatabase is what a stretch has that was stored as a list. It does not tell the writers of several databases apart.
	byDatabase = divisors{1, kv.Lanes + kv.Seats}
)

func (d divisors) all(yield func(Cursor) bool) {
	for times := d.most/2 + 1; times <= d.most && yield(times*d.grain); {
		times++
	}
}

// stretchEnds are counted from a stretch's first cursor. They are kept as varints: the grain, and then how far
// each end is after the one before.
type stretchEnds []byte

func packEnds(d divisors, ends []Cursor) stretchEnds {
	packed, before := append(make([]byte, 0, 8+2*len(ends)), byte(d.grain)), Cursor(0)
	for _, end := range ends {
		packed, before = binary.AppendUvarint(packed, uint64(end-before)), end
	}
	return packed
}

func (e stretchEnds) unpack() (d divisors, ends []Cursor) {
	if d = byWriter; len(e) == 0 {
		return d, nil
	} else if Cursor(e[0]) == byDatabase.grain {
		d = byDatabase
	}
	ends = make([]Cursor, 0, len(e))
	for rest, end := e[1:], Cursor(0); ; {
		step, size := binary.Uvarint(rest)
		if size <= 0 {
			return d, ends
		}
		rest, end = rest[size:], end+Cursor(step)
		ends = append(ends, end)
	}
}

// covers reports whether the writer of a place in the stretch, whichever that is, was read at least as far.
func (e stretchEnds) covers(place Cursor) bool {
	d, ends := e.unpack()
	from, _ := slices.BinarySearch(ends, place)
	for divisor := range d.all {
		if !slices.ContainsFunc(ends[from:], func(end Cursor) bool { return (end-place)%divisor == 0 }) {
			return false
		}
	}
	return true
}

// with returns the ends with another, and without those that it replaces.
func (e stretchEnds) with(place Cursor) stretchEnds {
	d, ends := e.unpack()
	at, _ := slices.BinarySearch(ends, place)
	ends = slices.Insert(ends, at, place)
	var seen [(kv.Lanes + kv.Seats) / 2][mostDivisor]bool
	for i, end := range slices.Backward(ends) {
		if (end^place)&(d.grain-1) != 0 { // it has no remainder in common with the new one
			continue
		}
		latest, nth := false, 0
		for divisor := range d.all {
			latest, seen[nth][end%divisor] = latest || !seen[nth][end%divisor], true
			nth++
		}
		if !latest {
			ends = slices.Delete(ends, i, i+1)
		}
	}
	return packEnds(d, ends)
}
