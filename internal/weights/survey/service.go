package survey

import (
	"container/heap"
	"slices"
	"time"

	"lanternpost/internal/consensus"
	"lanternpost/internal/keys"
	"lanternpost/internal/path"
)

const (
	// A round of service probes ends after shortRound that all pass, or else
	// after longRound. Either takes about an interval.
	shortRound = 4
	longRound  = 12
	// A relay that fails suspectFailures in a round is a suspect for suspectSweeps.
	suspectFailures = 2
	suspectSweeps   = 8
	// helperTries bounds the search for a path whose other relays work.
	helperTries = 6
)

// service is what the service probes have shown of one relay.
type service struct {
	queued        bool
	tried, failed int
	roundEpoch    uint64
	suspectUntil  int

	served      uint16
	servedEpoch uint64
}

func (r *subject) suspect(sweep int) bool { return sweep < r.suspectUntil }

// ServiceProbe is an ordinary circuit that tests one of its relays.
type ServiceProbe struct {
	Target keys.ID
	Path   path.Path
	Leg    int // the target's; -1 if it is an end

	epoch uint64
}

type dueService struct {
	at    time.Time
	relay *subject
}

// serviceQueue is a heap by time.
type serviceQueue []dueService

func (q serviceQueue) Len() int           { return len(q) }
func (q serviceQueue) Less(i, j int) bool { return q[i].at.Before(q[j].at) }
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
		heap.Push(&s.services, dueService{now.Add(s.serviceGap(r)), r})
	}
	s.waiting = s.waiting[:0]
	for len(s.services) > 0 {
		next := &s.services[0]
		r := next.relay
		if next.at.After(now) {
			return ServiceProbe{}, false, next.at
		}
		if !r.reachable {
			r.queued = false
			heap.Pop(&s.services)
			continue
		}
		next.at = now.Add(s.serviceGap(r))
		heap.Fix(&s.services, 0)
		if probe, ok := s.serviceProbe(r.ID); ok {
			return probe, true, now
		}
	}
	return ServiceProbe{}, false, now.Add(s.config.Interval)
}

func (s *Survey) serviceGap(r *subject) time.Duration {
	mean := s.config.Interval / shortRound
	if r.failed > 0 {
		mean = s.config.Interval / longRound / 2
	}
	return 1 + s.within(2*mean)
}

// serviceProbe draws a path as a client would, and puts the target in one of its
// positions. It prefers ends that work, so that a failure is the target's.
func (s *Survey) serviceProbe(id keys.ID) (probe ServiceProbe, ok bool) {
	if s.doc == nil {
		return probe, false
	}
	target := s.doc.Lookup(id)
	if target == nil || target.EndWeight+target.MiddleWeight == 0 {
		return probe, false
	}
	asEnd := s.rng.Uint32N(target.EndWeight+target.MiddleWeight) < target.EndWeight
	for range helperTries {
		drawn, err := s.pathThrough(target, asEnd)
		if err != nil || !drawn.valid(target) {
			continue
		}
		probe, ok = drawn, true
		if s.works(probe.Path.Entry.ID, id) && s.works(probe.Path.Exit.ID, id) {
			break
		}
	}
	return probe, ok
}

func (s *Survey) works(helper, target keys.ID) bool {
	r := s.subjects[helper]
	return helper == target || r != nil && r.reachable && !r.suspect(s.sweeps)
}

func (s *Survey) pathThrough(target *consensus.Relay, asEnd bool) (probe ServiceProbe, err error) {
	probe = ServiceProbe{Target: target.ID, Leg: -1, epoch: s.doc.Epoch}
	entry := *target
	if !asEnd || target.Side == consensus.Exit {
		if entry, err = path.DrawEntry(s.doc, s.rng); err != nil {
			return probe, err
		}
	}
	if probe.Path, err = path.Draw(s.doc, entry, s.rng); err != nil {
		return probe, err
	}
	legs := probe.Path.Legs
	if !asEnd {
		probe.Leg = slices.IndexFunc(legs, func(l path.Leg) bool { return l.Middle.ID == target.ID })
		if probe.Leg < 0 {
			probe.Leg = min(int(target.Tier), len(legs)-1)
		}
		legs[probe.Leg].Middle = *target
	} else if target.Side == consensus.Exit {
		probe.Path.Exit = *target
	}
	return probe, nil
}

// valid reports whether the target is related to no other relay of the path.
func (p *ServiceProbe) valid(target *consensus.Relay) bool {
	relays := append(make([]*consensus.Relay, 0, 2+path.MaxLegs), &p.Path.Entry, &p.Path.Exit)
	for i := range p.Path.Legs {
		relays = append(relays, &p.Path.Legs[i].Middle)
	}
	return len(slices.DeleteFunc(relays, target.Related)) == len(p.Path.Legs)+1
}

// RecordService takes a probe's outcome: whether its exit connected in time, and
// whether the target's leg came up.
func (s *Survey) RecordService(probe ServiceProbe, established, legUp bool) {
	r := s.subjects[probe.Target]
	if r == nil || probe.Leg >= 0 && !established {
		return // a circuit needs no particular middle, so this says nothing of it
	}
	if r.tried == 0 {
		r.roundEpoch = probe.epoch
	}
	r.tried++
	if !established || probe.Leg >= 0 && !legUp {
		r.failed++
	}
	if r.failed >= suspectFailures {
		r.suspectUntil = s.sweeps + suspectSweeps
	}
	if r.failed == 0 && r.tried == shortRound || r.tried == longRound {
		r.served, r.servedEpoch = uint16(1000*(r.tried-r.failed)/r.tried), r.roundEpoch
		r.tried, r.failed = 0, 0
	}
}
