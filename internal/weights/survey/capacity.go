package survey

import (
	"slices"
	"time"

	"lanternpost/internal/weights"
)

const (
	// A reading under shortPercent of what the relay showed before is short.
	shortPercent = 75
	// Relays that fell short together are probed together until this many sweeps
	// have passed without it.
	linkSweeps = 48
	// maxRetries bounds the extra probes that one relay can cause in a sweep.
	maxRetries = 4
)

// capacity is what the capacity probes have shown of one relay.
type capacity struct {
	reading int64 // the latest
	usual   int64 // what it delivers when it is not short
	probes  int
	trusted bool // reading is fit to report
	settled bool // otherwise it is probed again soon
	retries int

	link       int // a link that it seems to share; 0 if none
	shortSweep int
}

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
	var relays []*subject
	for _, r := range s.current {
		if !r.settled && s.slotsUntilTurn(slot+int64(r.ID[0])) == 0 {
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
		r.retries = 0
		if s.sweeps-r.shortSweep > linkSweeps {
			r.link = 0
		}
		if r.settled {
			relays = append(relays, r)
		}
	}
	for _, members := range s.pack(relays, sweepOrders[s.sweeps%len(sweepOrders)]) {
		s.plan = append(s.plan, plannedBatch{now.Add(s.within(s.config.Interval)), members})
	}
	slices.SortStableFunc(s.plan, func(a, b plannedBatch) int { return a.at.Compare(b.at) })
}

// planSecondLooks takes the unsettled relays, with all that share their links.
func (s *Survey) planSecondLooks() {
	wanted := func(r *subject) bool { return !r.settled && r.retries < maxRetries }
	if !slices.ContainsFunc(s.current, wanted) {
		return
	}
	links := map[int]bool{}
	for _, r := range s.current {
		if wanted(r) && r.link != 0 {
			links[r.link] = true
		}
	}
	var relays []*subject
	for _, r := range s.current {
		if wanted(r) || links[r.link] {
			r.retries++
			relays = append(relays, r)
		}
	}
	s.second = s.pack(relays, byAddress)
}

// RecordBatch takes the verified rate of each relay of a batch; 0 if its probe failed.
func (s *Survey) RecordBatch(batch []weights.Candidate, bitsPerSecond []int64) {
	var total int64
	for _, rate := range bitsPerSecond {
		total += rate
	}
	// A full prober shows only that the relays can do at least this much.
	full := len(batch) > 1 && total >= s.config.Bandwidth*9/10

	var short, suspects []*subject
	fell := false
	for i, c := range batch {
		r, rate := s.subjects[c.ID], bitsPerSecond[i]
		if r == nil || full && rate <= r.reading {
			continue
		}
		before := r.reading
		r.note(rate, s.doc == nil)
		if full {
			r.settled = false
		}
		if rate*100 < r.usual*shortPercent || r.probes == 1 && !r.meetsClaim() {
			r.shortSweep = s.sweeps
			short = append(short, r)
			fell = fell || r.link == 0 || rate*100 < before*shortPercent
		} else if r.suspect(s.sweeps) {
			suspects = append(suspects, r)
		}
	}
	if fell {
		s.join(append(short, suspects...))
	}
}

func (r *subject) meetsClaim() bool { return r.reading*100 >= r.Bandwidth*80 }

// note takes a reading. A relay's first one is reported only once a second
// confirms it, so that newcomers on one link are found out before they have any
// weight. A network that has no document yet cannot wait for that.
func (r *subject) note(rate int64, founding bool) {
	steady := r.probes > 0 && rate*100 >= r.reading*shortPercent && rate*shortPercent <= r.reading*100
	r.reading = rate
	r.probes++
	r.settled = steady || founding && (r.meetsClaim() || r.probes > 1 && rate > 0)
	r.trusted = r.trusted || r.settled && rate > 0
	if rate*100 >= r.usual*shortPercent {
		r.usual = max((3*r.usual+rate)/4, rate*9/10)
	}
}

// join notes that relays may share a link, as may all that shared one with them.
func (s *Survey) join(relays []*subject) {
	if len(relays) < 2 {
		return
	}
	s.links++
	merged := map[int]bool{}
	for _, r := range relays {
		merged[r.link] = r.link != 0
		r.link, r.shortSweep = s.links, s.sweeps
	}
	for _, r := range s.current {
		if merged[r.link] {
			r.link = s.links
		}
	}
}
