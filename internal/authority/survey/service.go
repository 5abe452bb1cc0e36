package survey

import (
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
	// The probes that are due are sorted this many times in a usual gap.
	batchesPerGap = 12
	// helperTries bounds the search for a path whose other relays work.
	helperTries = 6
	// A relay whose line is out of date, as after a restore, fails through no fault of its own until a new document is in force.
	// That is excused for excusedEpochs, and once in excuseEvery, or a cheat would change its key in every epoch.
	excusedEpochs, excuseEvery = 3, 24
)

// service is what the service probes have shown of one relay.
type service struct {
	serviceAt time.Time // of its next probe
	bulkNext  bool
	outcomes  []outcome // oldest first
	failures  int       // among them
	excusedIn uint64    // the epoch of its last excuse, or 0
}

// outdated reports whether a relay's line differs from its newest descriptor in a way that can fail circuits.
func (s *Survey) outdated(r *subject) bool {
	if r.line < 0 {
		return false
	}
	line, now := &s.doc.Relays[r.line], r.Line(false)
	return line.OnionKey != now.OnionKey || line.Addr != now.Addr ||
		line.EndWeight > 0 && (line.Side == consensus.Entry && !r.WillEnter || line.Side == consensus.Exit && !r.WillExit)
}

// excused reports whether a relay's failures are being put down to its line.
func (s *Survey) excused(r *subject) bool {
	return r.excusedIn > 0 && s.doc.Epoch < r.excusedIn+excusedEpochs && s.outdated(r)
}

type outcome struct {
	at     time.Time
	epoch  uint64
	kind   int // 1 for bulk, plus 2 as a middle
	failed bool
}

// served returns how many probes passed, per mille, and the epoch of the oldest. It
// takes the traffic class and position that did worst, since a relay can starve just one.
func (r *subject) served() (perMille uint16, epoch uint64) {
	if len(r.outcomes) < leastOutcomes {
		return 0, 0
	}
	var tried, failed [4]int
	for _, o := range r.outcomes {
		tried[o.kind], failed[o.kind] = tried[o.kind]+1, failed[o.kind]+count[int](o.failed)
	}
	perMille = 1000
	for kind := range tried {
		if failed[kind] > 1 { // one may be another relay's fault
			perMille = min(perMille, uint16(1000*(tried[kind]-failed[kind])/tried[kind]))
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

// NextService returns a circuit to try now. If there is none, it returns when to ask again.
func (s *Survey) NextService(now time.Time) (probe ServiceProbe, ok bool, wake time.Time) {
	if len(s.due) == 0 && !now.Before(s.dueBy) {
		s.dueBy = now.Add(s.usualGap() / batchesPerGap)
		for _, r := range s.current {
			if r.serviceAt.IsZero() {
				r.serviceAt = now.Add(s.serviceGap(r))
			}
		}
		s.due = slices.DeleteFunc(slices.Clone(s.current), func(r *subject) bool { return r.serviceAt.After(s.dueBy) })
		slices.SortFunc(s.due, func(a, b *subject) int { return a.serviceAt.Compare(b.serviceAt) })
	}
	for len(s.due) > 0 && !s.due[0].serviceAt.After(now) {
		r := s.due[0]
		s.due, r.serviceAt = s.due[1:], now.Add(s.serviceGap(r))
		if probe, ok = s.serviceProbe(r); ok {
			probe.at, probe.Bulk, r.bulkNext = now, r.bulkNext, !r.bulkNext
			return probe, true, now
		}
	}
	if len(s.due) > 0 {
		return probe, false, s.due[0].serviceAt
	}
	return probe, false, s.dueBy
}

func (s *Survey) usualGap() time.Duration {
	return max(s.config.Interval/servicePerInterval, leastGap*s.config.ProbeLength)
}

func (s *Survey) serviceGap(r *subject) time.Duration {
	mean := s.usualGap()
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
	if r.line < 0 || !r.reachable || s.doc.Pools().Entries.Total() == 0 || s.doc.Relays[r.line].EndWeight+s.doc.Relays[r.line].MiddleWeight == 0 {
		return probe, false
	}
	target, position := &s.doc.Relays[r.line], consensus.MiddleOnly
	if s.rng.Uint32N(target.EndWeight+target.MiddleWeight) < target.EndWeight {
		position = target.Side
	}
	works := func(end consensus.Relay) bool {
		helper := s.subjects[end.ID]
		return helper == r || helper != nil && helper.reachable && helper.failures < 2 && !s.excused(helper)
	}
	for range helperTries {
		if route, leg, found := s.routeThrough(r.line, position); found {
			if probe, ok = (ServiceProbe{Target: r.ID, Path: route, Leg: leg, subject: r, epoch: s.doc.Epoch}), true; works(route.Entry) && works(route.Exit) {
				break
			}
		}
	}
	return probe, ok
}

// routeThrough draws a path with one line of the document in a position, and none that is related to it.
func (s *Survey) routeThrough(line int32, position consensus.Side) (route path.Path, leg int, ok bool) {
	target, entries := &s.doc.Relays[line], &s.doc.Pools().Entries
	entry := consensus.Seat{Index: line, Ties: target.Ties()}
	if position != consensus.Entry {
		entry = *entries.At(s.rng.Uint64N(entries.Total()))
	}
	choice, err := path.Choose(s.doc, entry, s.rng)
	if err != nil {
		return route, 0, false
	}
	switch leg = -1; position {
	case consensus.Exit:
		choice.Exit = line
	case consensus.MiddleOnly:
		if leg = slices.Index(choice.Middles[:choice.Legs], line); leg < 0 {
			leg = min(int(target.Tier), choice.Legs-1)
		}
		choice.Middles[leg] = line
	}
	related := 0
	for _, other := range append([]int32{entry.Index, choice.Exit}, choice.Middles[:choice.Legs]...) {
		related += count[int](target.Related(&s.doc.Relays[other]))
	}
	return choice.Path(s.doc, &s.doc.Relays[entry.Index]), leg, related == 1
}

// RecordService takes a probe's outcome: whether its data crossed the circuit in time,
// and whether the target's leg carried its part.
func (s *Survey) RecordService(probe ServiceProbe, established, legUp bool) {
	r, middle := probe.subject, probe.Leg >= 0
	if r == nil || middle && !established {
		return // a circuit needs no particular middle, so this says nothing of it
	}
	failed := !established || middle && !legUp
	if failed && s.outdated(r) && (r.excusedIn == 0 || s.doc.Epoch >= r.excusedIn+excuseEvery) {
		r.excusedIn = s.doc.Epoch
	}
	if failed && s.excused(r) {
		r.outcomes, r.failures = nil, 0 // those before its new descriptor came, too
		return
	}
	r.outcomes = append(r.outcomes, outcome{probe.at, probe.epoch, count[int](probe.Bulk) + 2*count[int](middle), failed})
	r.failures += count[int](failed)
	// A little under an interval, so that a vote late in an epoch rests on that epoch alone.
	for len(r.outcomes) > leastOutcomes && probe.at.Sub(r.outcomes[0].at) > s.config.Interval/5*4 {
		r.outcomes, r.failures = r.outcomes[1:], r.failures-count[int](r.outcomes[0].failed)
	}
}
