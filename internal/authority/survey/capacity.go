package survey

import (
	"slices"
	"time"

	"lanternpost/internal/authority/weights"
)

// maxRetries bounds the extra probes that one relay can cause in a sweep.
const maxRetries = 4

type plannedBatch struct {
	at      time.Time
	members []*subject
}

// NextBatch returns relays to measure now, all at the same time. If there are
// none, it returns when to ask again, unless Update is called first.
func (s *Survey) NextBatch(now time.Time) (batch []weights.Candidate, wake time.Time) {
	if s.doc == nil {
		return s.nextFoundingBatch(now)
	}
	if len(s.plan) == 0 && !now.Before(s.sweepEnd) {
		s.planSweep(now)
	}
	if len(s.second) == 0 {
		s.planSecondLooks()
	}
	due := s.sweepEnd
	if len(s.second) > 0 {
		due = now
	} else if len(s.plan) > 0 {
		due = s.plan[0].at
	}
	slot := s.freeSlot(later(now, due))
	slot += s.slotsUntilTurn(slot)
	start := later(s.slotStart(slot), due)
	if start.After(now) {
		return nil, start
	}

	// Second looks come first, but cannot hold up the sweep for more than every other turn.
	var members []*subject
	overdue := len(s.plan) > 0 && !s.plan[0].at.After(now)
	if len(s.second) > 0 && (!overdue || slot/s.turns()%2 == 0) {
		members, s.second = s.second[0], s.second[1:]
	} else if overdue {
		members, s.plan = s.plan[0].members, s.plan[1:]
	}
	return s.begin(slot, members), now
}

// nextFoundingBatch measures a network that has no document yet as quickly as it
// can. The authorities take turns for each relay, so all of them can work at once.
func (s *Survey) nextFoundingBatch(now time.Time) (batch []weights.Candidate, wake time.Time) {
	slot := s.freeSlot(now)
	if start := s.slotStart(slot); start.After(now) {
		return nil, start
	}
	// Relays that keep failing must not take the turns of those that have had none.
	eager := func(r *subject) bool { return !r.settled && r.looks < maxLooks }
	anyEager := slices.ContainsFunc(s.current, eager)
	var relays []*subject
	for _, r := range s.current {
		if !r.settled && (eager(r) || !anyEager) && s.slotsUntilTurn(slot+int64(r.ID[0])) == 0 {
			relays = append(relays, r)
		}
	}
	if len(relays) == 0 {
		return nil, s.slotStart(slot + 1)
	}
	return s.begin(slot, s.pack(relays, byAddress)[0]), now
}

func (s *Survey) begin(slot int64, members []*subject) (batch []weights.Candidate) {
	for _, r := range members {
		if r.reachable {
			batch = append(batch, r.Candidate)
			s.lastSlot = slot
		}
	}
	return batch
}

// planSweep spreads every settled relay over the next interval, at secret times.
func (s *Survey) planSweep(now time.Time) {
	s.sweeps++
	s.sweepEnd = now.Add(s.config.Interval)
	var relays []*subject
	for _, r := range s.current {
		r.retries, r.blurred = 0, r.reading+s.rng.Int64N(r.reading/2+1)
		if r.settled {
			relays = append(relays, r)
		}
	}
	for _, members := range s.pack(relays, sweepOrders[s.sweeps%len(sweepOrders)]) {
		s.plan = append(s.plan, plannedBatch{now.Add(s.within(s.config.Interval)), members})
	}
	slices.SortStableFunc(s.plan, func(a, b plannedBatch) int { return a.at.Compare(b.at) })
}

// planSecondLooks takes the unsettled relays, with all that may share their
// links: their own groups and, for newcomers, the other newcomers' groups.
func (s *Survey) planSecondLooks() {
	wanted := func(r *subject) bool { return !r.settled && r.retries < maxRetries }
	if !slices.ContainsFunc(s.current, wanted) {
		return
	}
	young := func(r *subject) bool { return s.sweeps-r.firstSweep <= 1 && s.linkOf(r) != 0 }
	newcomers := slices.ContainsFunc(s.current, func(r *subject) bool { return wanted(r) && young(r) })
	links := map[int]bool{}
	for _, r := range s.current {
		if link := s.linkOf(r); link != 0 && (wanted(r) || newcomers && young(r) && r.retries < maxRetries) {
			links[link] = true
		}
	}
	var relays []*subject
	for _, r := range s.current {
		if wanted(r) || links[s.linkOf(r)] {
			r.retries++
			relays = append(relays, r)
		}
	}
	s.second = s.pack(relays, byAddress)
}
