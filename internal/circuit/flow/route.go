package flow

import (
	"cmp"
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/circuit/split"
)

const (
	// Legs this close to the quickest count as equally near. A stream whose round trip
	// is over farTrip has the network's longest waits, so it allows less.
	nearby, nearbyIfFar, farTrip = 12 * time.Millisecond, 4 * time.Millisecond, 300 * time.Millisecond
	// A leg this far behind the best one gets half its share, and at thrice that an eighth.
	lagging = 200 * time.Millisecond
	// These rank a leg behind any real delay.
	penalised, untimed, suspected = 1 << 59, 1 << 60, 1 << 61
)

// chatShares divide chat among the near legs. They lean to the slow tiers, which far and busy streams leave alone.
var chatShares = [split.Legs]int{8, 5, 4, 4}

// Far reports whether the stream's messages are among the slowest for their distance alone.
func (s *Stream) Far() bool { return s.legs.roundTrip-s.legs.queue > farTrip }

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

// route ranks the legs by when a cell would arrive, and chat takes one of the near ones.
func (s *Stream) route(now clock.Time, bulk, everyLeg bool) split.Route {
	ls := &s.legs
	arrival, leastQueue := ls.arrivals(now)
	advice := split.Advice{Copies: 1}
	for slot := range ls.each {
		advice.Rank[slot], advice.Ceilings[slot] = slot, ceiling(arrival[slot], ls.each[slot].queueAt(now)-leastQueue)
		if !bulk && now < ls.each[slot].penaltyEnds { // so that the relay does not turn to it either
			advice.Ceilings[slot] = min(advice.Ceilings[slot], split.Half)
		}
	}
	switch quickest := slices.Min(arrival[:]); {
	case everyLeg:
		advice.Copies = split.Legs
	case bulk && !s.send.modest:
		advice.Backlog = s.transferBacklog()
	case bulk:
		advice.Preferred = s.legsForSlowTransfer(arrival, quickest)
	default:
		advice.Preferred = 1 // in case the relay sends it as bulk
		arrival[s.chatLeg(arrival, quickest)] = quickest - 1
		if ls.roundTrip == 0 && quickest >= untimed { // there is nothing to rank by, so the relay chooses
			advice.Copies = 0
		}
	}
	slices.SortStableFunc(advice.Rank[:], func(a, b int) int { return cmp.Compare(arrival[a], arrival[b]) })
	return advice.Route()
}

// chatLeg takes the near legs in turn. But slow middles queue and lose more, which a far stream
// cannot afford and which holds up many of a busy one's messages, so those take the fastest tier's.
func (s *Stream) chatLeg(arrival [split.Legs]time.Duration, quickest time.Duration) (turn int) {
	ls, slack := &s.legs, nearby
	if s.Far() {
		slack = nearbyIfFar
	}
	var shares [split.Legs]int
	for slot := range shares {
		if arrival[slot] <= quickest+slack {
			shares[slot], turn = chatShares[slot], slot
		}
	}
	switch {
	case s.send.busy || quickest >= untimed:
	case s.Answers && shares[s.recv.slot] > 0:
		turn = s.recv.slot
	case !s.Far():
		turn = ls.splitter.Peek(shares)
		ls.splitter.Deal(shares, turn)
	}
	return turn
}

// legsForSlowTransfer leaves out the legs that lag. Once a queue has cut the window it
// keeps to the near ones, since it would only wait for the slowest.
func (s *Stream) legsForSlowTransfer(arrival [split.Legs]time.Duration, quickest time.Duration) (n int) {
	for _, at := range arrival {
		if at <= quickest+nearby || at <= quickest+lagging && s.send.window.cells >= initialWindow {
			n++
		}
	}
	return n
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
