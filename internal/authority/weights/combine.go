package weights

import (
	"slices"

	"lanternpost/internal/directory/consensus"
)

const (
	// A reading further than stepPercent from the estimate is a real change, and replaces
	// it. A nearer one moves it by 1/smoothing.
	stepPercent, smoothing = 15, 3

	// Published numbers stay as they are while within these percentages of the
	// new ones, which keeps differences between documents small.
	capacitySlack, weightSlack = 4, 2
)

// Combine merges the authorities' values, of which faulty may be lies. It drops
// that many from each end and averages the rest, so the result lies within the
// range of the honest ones. It needs 2*faulty+1 values, and reorders them.
func Combine(values []uint32, faulty int) (combined uint32, ok bool) {
	if len(values) <= 2*faulty {
		return 0, false
	}
	slices.Sort(values)
	kept := values[faulty : len(values)-faulty]
	var sum uint64
	for _, v := range kept {
		sum += uint64(v)
	}
	return uint32(sum / uint64(len(kept))), true
}

// measure takes the relay's capacity from an epoch's reports, and reports whether they
// were enough. If not, the old one stays.
func (r *Record) measure(reports []Report, faulty int, claimKbit uint32) bool {
	readings := make([]uint32, 0, consensus.MaxAuthorities)
	for _, report := range reports {
		if report.CapacityKbit > 0 {
			readings = append(readings, min(report.CapacityKbit, consensus.MaxWeight))
		}
	}
	reading, measured := Combine(readings, faulty)
	if near(reading, r.MeasuredKbit, stepPercent) {
		reading = (r.MeasuredKbit*(smoothing-1) + reading + smoothing/2) / smoothing
	}
	if measured {
		r.MeasuredKbit = reading
	}
	if r.ListedEpoch > 0 {
		// A flood could otherwise delist an entry, and so move its clients.
		r.MeasuredKbit = max(r.MeasuredKbit, LeastCapacityKbit)
	}
	if !near(r.CapacityKbit, min(r.MeasuredKbit, claimKbit), capacitySlack) || r.CapacityKbit > claimKbit {
		r.CapacityKbit = min(r.MeasuredKbit, claimKbit)
	}
	r.Claimed = near(r.CapacityKbit, claimKbit, 10)
	return measured
}

// withHeadroom holds back 4% of a link, but from 200 to 600 kbit/s. It matters only
// on slow links, which a few busy circuits can fill.
func withHeadroom(capacityKbit uint32) uint32 {
	return capacityKbit - min(max(capacityKbit/25, 200), 600, capacityKbit/3)
}

// near reports whether value is within percent of reference.
func near(value, reference uint32, percent uint64) bool {
	return uint64(max(value, reference)-min(value, reference))*100 <= uint64(reference)*percent
}

// Kbit converts bits a second to a document's unit.
func Kbit(bitsPerSecond int64) uint32 {
	return uint32(min(max(bitsPerSecond/1000, 0), consensus.MaxWeight))
}
