package flow

import (
	"cmp"
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/circuit/split"
)

const (
	// Legs this close to the quickest count as equally near.
	nearby = 12 * time.Millisecond
	// A leg this far behind the best one gets half its share, and at thrice that an eighth.
	lagging = 200 * time.Millisecond
	// These rank a leg behind any real delay.
	penalised, untimed, suspected = 1 << 59, 1 << 60, 1 << 61
)

// chatShares divide chat among the near legs. They follow the tiers' capacity, and lean to the slow ones.
var chatShares = [split.Legs]int{5, 5, 6, 7}

// arrivals returns when a cell would arrive by each leg, and the shortest queue of a usable one.
func (ls *legs) arrivals(now clock.Time) (arrival [split.Legs]time.Duration, leastQueue time.Duration) {
	leastQueue = untimed
	for slot := range ls.each {
		l := &ls.each[slot]
		switch {
		case l.suspectSince != 0:
			arrival[slot] = suspected
		case !l.floor.Known() && l.joinedFirst:
			arrival[slot] = -untimed
		case !l.floor.Known():
			arrival[slot] = untimed
		default:
			arrival[slot] = l.floor.Value() + l.queueAt(now)
			leastQueue = min(leastQueue, l.queueAt(now))
		}
		if now < l.penaltyEnds {
			arrival[slot] += penalised
		}
	}
	return arrival, leastQueue
}

// route ranks the legs by when a cell would arrive. Chat takes the near ones in turn, and a
// busy conversation's bulk keeps to them, since a stream waits for the slowest leg that it uses.
func (s *Stream) route(now clock.Time, bulk bool, copies int) split.Route {
	ls := &s.legs
	arrival, leastQueue := ls.arrivals(now)
	quickest, advice := slices.Min(arrival[:]), split.Advice{Copies: copies}
	var shares [split.Legs]int
	for slot := range ls.each {
		advice.Rank[slot], advice.Ceilings[slot] = slot, ceiling(arrival[slot], ls.each[slot].queueAt(now)-leastQueue)
		if arrival[slot] <= quickest+nearby {
			shares[slot] = chatShares[slot]
			advice.Preferred++
		}
	}
	if !bulk {
		turn := ls.splitter.Peek(shares)
		ls.splitter.Deal(shares, turn)
		arrival[turn] = quickest - 1
	}
	if !s.send.conversing {
		advice.Preferred, advice.Backlog = split.Legs, s.transferBacklog()
	}
	if ls.roundTrip == 0 && copies == 1 && (quickest >= untimed || s.send.timeouts > 0) {
		// There is nothing to rank by, so the relay chooses. If that has failed, the cell takes every leg.
		advice.Copies = min(s.send.timeouts, 1) * split.Legs
	}
	slices.SortStableFunc(advice.Rank[:], func(a, b int) int { return cmp.Compare(arrival[a], arrival[b]) })
	return advice.Route()
}

// transferBacklog is how long a transfer's cells may wait at a slow leg. A window leaves in a burst, and
// the leg takes its share only if it has until the next. But what overtakes it fills the receiver's cache.
func (s *Stream) transferBacklog() time.Duration {
	const most, overtaking = 300 * time.Millisecond, 2 * initialWindow
	if s.legs.queue > targetQueue {
		return 0
	}
	trip := cmp.Or(s.legs.roundTrip, most/2) - s.legs.queue
	return min(max(time.Duration(float64(trip)*overtaking/s.send.window.cells), 0), most)
}

func ceiling(arrival, behind time.Duration) split.Ceiling {
	switch {
	case arrival >= suspected:
		return split.Avoid
	case behind > 3*lagging:
		return split.Eighth
	case behind > lagging:
		return split.Half
	}
	return split.Full
}
