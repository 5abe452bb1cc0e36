package survey

import (
	"cmp"
	"slices"
)

const (
	// MaxBatch bounds how many relays are measured at once.
	MaxBatch = 1024
	// fillPercent of the prober's bandwidth is planned for.
	fillPercent = 85
	// A group is in doubt for doubtSweeps after it last grew.
	doubtSweeps = 3
)

// An order puts next to each other relays that may share a link, so that they
// land in one batch. Relays that do share one then deliver its capacity only once.
type order func(a, b *subject) int

var sweepOrders = []order{byAddress, byCapacity, byRoughCapacity, byFamilyAndAge, byRoughCapacity, byChance}

func byAddress(a, b *subject) int  { return a.Addr.Addr().Compare(b.Addr.Addr()) }
func byCapacity(a, b *subject) int { return cmp.Compare(a.reading, b.reading) }

func byRoughCapacity(a, b *subject) int { return cmp.Compare(a.blurred, b.blurred) }
func byChance(_, _ *subject) int        { return 0 }

func byFamilyAndAge(a, b *subject) int {
	return cmp.Or(slices.Compare(a.Family[:], b.Family[:]), cmp.Compare(a.firstSweep, b.firstSweep))
}

// need is the bandwidth to set aside for the probes of some relays.
func (s *Survey) need(relays ...*subject) (total int64) {
	for _, r := range relays {
		switch {
		case r.probes == 0 && s.doc == nil:
			total += r.claim()
		case r.probes == 0:
			// Newcomers are all tried at once, in case they are one link.
		case s.linkOf(r) != 0:
			total += min(r.claim(), r.reading) // a group that fitted is not to be split
		default:
			total += min(r.claim(), r.reading*3/2)
		}
	}
	return total
}

func (s *Survey) budget() int64 { return s.config.Bandwidth / 100 * fillPercent }

// pack divides relays into batches that fit the prober. Relays that seem to
// share a link stay together, and all that are in doubt come side by side.
func (s *Survey) pack(relays []*subject, by order) (batches [][]*subject) {
	s.rng.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	slices.SortStableFunc(relays, by)

	var groups, doubtful, others [][]*subject
	place := map[int]int{}
	for i, r := range relays {
		link := s.linkOf(r)
		if at, known := place[link]; known && link != 0 {
			groups[at] = append(groups[at], r)
		} else {
			place[link], groups = len(groups), append(groups, relays[i:i+1:i+1])
		}
	}
	for _, group := range groups {
		if slices.ContainsFunc(group, func(r *subject) bool {
			return r.suspect(s.sweeps) || r.link != 0 && s.sweeps-r.linkSweep <= doubtSweeps
		}) {
			doubtful = append(doubtful, group)
		} else {
			others = append(others, group)
		}
	}

	var used int64
	fits := func(group ...*subject) bool {
		return len(batches) > 0 && used+s.need(group...) <= s.budget() && len(batches[len(batches)-1])+len(group) <= MaxBatch
	}
	for _, group := range append(doubtful, others...) {
		fresh := !fits(group...)
		for _, r := range group {
			if fresh || !fits(r) {
				batches, used, fresh = append(batches, nil), 0, false
			}
			batches[len(batches)-1] = append(batches[len(batches)-1], r)
			used += s.need(r)
		}
	}
	return batches
}
