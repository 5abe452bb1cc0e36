package survey

import (
	"container/heap"
	"slices"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

const (
	// A relay gets this many service probes an interval, and suspectFactor times as many
	// while one has failed or its weight is growing. They carry data, so on average they are leastGap probe lengths apart.
	servicePerInterval, suspectFactor, leastGap = 12, 3, 10
	// A verdict rests on the last interval's probes, and on at least this many.
	leastOutcomes = 8
	// helperTries bounds the search for a path whose other relays work.
	helperTries = 6
)

// service is what the service probes have shown of one relay.
type service struct {
	queued   bool
	bulkNext bool
	outcomes []outcome // oldest first
	failures int       // among them
}

type outcome struct {
	at                   int64 // Unix nanoseconds
	epoch                uint64
	bulk, middle, failed bool
}

// served returns how many probes passed, per mille, and the epoch of the oldest. It
// takes the traffic class and position that did worst, since a relay can starve just one.
func (r *subject) served() (perMille uint16, epoch uint64) {
	if len(r.outcomes) < leastOutcomes {
		return 0, 0
	}
	perMille = 1000
	for _, kind := range []outcome{{}, {bulk: true}, {middle: true}, {bulk: true, middle: true}} {
		tried, failed := 0, 0
		for _, o := range r.outcomes {
			if o.bulk != kind.bulk || o.middle != kind.middle {
				continue
			}
			tried++
			if o.failed {
				failed++
			}
		}
		if failed > 1 { // one may be another relay's fault
			perMille = min(perMille, uint16(1000*(tried-failed)/tried))
		}
	}
	return perMille, r.outcomes[0].epoch
}

// ServiceProbe is an ordinary circuit that tests one of its relays.
type ServiceProbe struct {
	Target keys.ID
	Path   path.Path
	Leg    int  // the target's; -1 if it is an end
	Bulk   bool // it is to carry bulk, and not chat

	subject *subject
	at      time.Time
	epoch   uint64
}

type dueService struct {
	at    int64 // Unix nanoseconds
	relay *subject
}

// serviceQueue is a heap by time.
type serviceQueue []dueService

func (q serviceQueue) Len() int           { return len(q) }
func (q serviceQueue) Less(i, j int) bool { return q[i].at < q[j].at }
func (q serviceQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *serviceQueue) Push(item any)     { *q = append(*q, item.(dueService)) }

func (q *serviceQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// NextService returns a circuit to try now. If there is none, it returns when to
// ask again, unless Update is called first.
func (s *Survey) NextService(now time.Time) (probe ServiceProbe, ok bool, wake time.Time) {
	for _, r := range s.waiting {
		heap.Push(&s.services, dueService{now.Add(s.serviceGap(r)).UnixNano(), r})
	}
	s.waiting = s.waiting[:0]
	for len(s.services) > 0 {
		next := &s.services[0]
		r := next.relay
		if next.at > now.UnixNano() {
			return ServiceProbe{}, false, time.Unix(0, next.at)
		}
		if !r.reachable {
			r.queued = false
			heap.Pop(&s.services)
			continue
		}
		next.at = now.Add(s.serviceGap(r)).UnixNano()
		heap.Fix(&s.services, 0)
		if probe, ok := s.serviceProbe(r); ok {
			probe.at, probe.Bulk, r.bulkNext = now, r.bulkNext, !r.bulkNext
			return probe, true, now
		}
	}
	return ServiceProbe{}, false, now.Add(s.config.Interval)
}

func (s *Survey) serviceGap(r *subject) time.Duration {
	mean := max(s.config.Interval/servicePerInterval, leastGap*s.config.ProbeLength)
	if r.failures > 0 || s.growing(r) {
		mean /= suspectFactor
	}
	return 1 + time.Duration(s.rng.Int64N(max(1, int64(2*mean))))
}

// growing reports whether a relay is new to the document, or has a weight well under its capacity.
func (s *Survey) growing(r *subject) bool {
	if r.line < 0 {
		return s.doc != nil
	}
	line := &s.doc.Relays[r.line]
	return max(line.EndWeight, line.MiddleWeight) < line.CapacityKbit/2 && line.EndWeight+line.MiddleWeight < line.CapacityKbit/4*3
}

// serviceProbe draws a path as a client would, and puts the target in one of its
// positions. It prefers ends that work, so that a failure is the target's.
func (s *Survey) serviceProbe(r *subject) (probe ServiceProbe, ok bool) {
	if r.line < 0 || s.doc.Pools().Entries.Total() == 0 {
		return probe, false
	}
	target := &s.doc.Relays[r.line]
	if target.EndWeight+target.MiddleWeight == 0 {
		return probe, false
	}
	position := consensus.MiddleOnly
	if s.rng.Uint32N(target.EndWeight+target.MiddleWeight) < target.EndWeight {
		position = target.Side
	}
	works := func(line int32) bool {
		return line == r.line || s.byLine[line] != nil && s.byLine[line].failures < 2
	}
	var best route
	for range helperTries {
		if drawn, found := s.routeThrough(r.line, position); found {
			if best, ok = drawn, true; works(best.entry) && works(best.Exit) {
				break
			}
		}
	}
	if !ok {
		return probe, false
	}
	return ServiceProbe{Target: r.ID, Path: best.Path(s.doc, &s.doc.Relays[best.entry]), Leg: best.leg, subject: r, epoch: s.doc.Epoch}, true
}

// route is a path as indexes of the document's relays.
type route struct {
	path.Choice
	entry int32
	leg   int
}

func (s *Survey) routeThrough(line int32, position consensus.Side) (r route, ok bool) {
	target, entries := &s.doc.Relays[line], &s.doc.Pools().Entries
	entry := consensus.Seat{Index: line, Ties: target.Ties()}
	if position != consensus.Entry {
		entry = *entries.At(s.rng.Uint64N(entries.Total()))
	}
	choice, err := path.Choose(s.doc, entry, s.rng)
	if err != nil {
		return r, false
	}
	r = route{choice, entry.Index, -1}
	switch position {
	case consensus.Exit:
		r.Exit = line
	case consensus.MiddleOnly:
		r.leg = slices.Index(r.Middles[:r.Legs], line)
		if r.leg < 0 {
			r.leg = min(int(target.Tier), r.Legs-1)
		}
		r.Middles[r.leg] = line
	}
	lines, related := [2 + path.MaxLegs]int32{r.entry, r.Exit}, 0
	copy(lines[2:], r.Middles[:])
	for _, other := range lines[:2+r.Legs] {
		if target.Related(&s.doc.Relays[other]) {
			related++
		}
	}
	return r, related == 1
}

// RecordService takes a probe's outcome: whether its data crossed the circuit in time,
// and whether the target's leg carried its part.
func (s *Survey) RecordService(probe ServiceProbe, established, legUp bool) {
	r := probe.subject
	if r == nil || probe.Leg >= 0 && !established {
		return // a circuit needs no particular middle, so this says nothing of it
	}
	r.outcomes = append(r.outcomes, outcome{probe.at.UnixNano(), probe.epoch, probe.Bulk, probe.Leg >= 0, !established || probe.Leg >= 0 && !legUp})
	// A little under an interval, so that a vote late in an epoch rests on that epoch alone.
	since, old := probe.at.Add(-s.config.Interval/5*4).UnixNano(), 0
	for len(r.outcomes)-old > leastOutcomes && r.outcomes[old].at < since {
		old++
	}
	r.outcomes, r.failures = slices.Delete(r.outcomes, 0, old), 0
	for _, o := range r.outcomes {
		if o.failed {
			r.failures++
		}
	}
}
