package link

import (
	"math"
	"slices"

	"lanternpost/internal/transport/cell"
)

const maxRanges, rangeSize = 32, 4

// run is consecutive counters, with both ends.
type run struct{ first, last uint64 }

// arrivals are the counters that a link has received. Every report repeats them until the peer is known
// to have had one (RFC 9000, section 13.2.4), so a lost report costs nothing. In the zero value,
// counter 0 has arrived.
type arrivals struct {
	newest run
	older  []run // oldest first
	// Our packet toldIn had all the runs before toldUpTo.
	toldIn, toldUpTo uint64
}

// add takes a counter that has not come before.
func (a *arrivals) add(counter uint64) {
	if counter == a.newest.last+1 {
		a.newest.last = counter
		return
	}
	runs := append(slices.Grow(a.older, 2), a.newest)
	i := len(runs)
	for i > 0 && runs[i-1].first > counter {
		i--
	}
	runs = slices.Insert(runs, i, run{counter, counter})
	for _, j := range [...]int{i + 1, i} {
		if j > 0 && j < len(runs) && runs[j-1].last+1 == runs[j].first {
			runs[j-1].last = runs[j].last
			runs = slices.Delete(runs, j, j+1)
		}
	}
	end := len(runs) - 1
	a.newest, a.older = runs[end], slices.Delete(runs[:end], 0, max(end-maxRanges, 0))
}

// describe fills in the report of our packet with the given counter, which has so much room for ranges.
// It builds those in buffer.
func (a *arrivals) describe(r *report, counter uint64, room int, buffer []byte) {
	length := a.newest.last - a.newest.first
	r.largest, r.run = uint32(a.newest.last), uint16(min(length, longestRun))
	if len(a.older) == 0 || length > longestRun {
		return
	}
	if room < cell.HeaderSize+len(a.older)*rangeSize {
		r.partial = true
		return
	}
	if a.toldIn == 0 {
		a.toldIn, a.toldUpTo = counter, a.newest.first
	}
	r.ranges = buffer[:0]
	after := a.newest.first
	for _, older := range slices.Backward(a.older) {
		gap, length := after-older.last-1, older.last-older.first+1
		if gap > math.MaxUint16 {
			break
		}
		r.ranges = be.AppendUint16(be.AppendUint16(r.ranges, uint16(gap)), uint16(min(length, math.MaxUint16)))
		if after = older.first; length > math.MaxUint16 {
			break
		}
	}
}

// confirm takes the peer's report, whose highest counter is largest, and forgets the runs that it has heard of.
func (a *arrivals) confirm(r *report, largest uint64) {
	if a.toldIn == 0 || a.toldIn > largest {
		return
	}
	if r.acks(largest - a.toldIn) {
		a.older = slices.DeleteFunc(a.older, func(older run) bool { return older.last < a.toldUpTo })
	}
	if a.toldIn = 0; len(a.older) == 0 {
		a.older = nil
	}
}
