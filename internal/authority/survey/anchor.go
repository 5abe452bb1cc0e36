package survey

import (
	"slices"
	"time"

	"lanternpost/internal/authority/weights"
)

const (
	// MaxBatch bounds how many relays the authority probes at once.
	MaxBatch = 1024
	// A batch is planned to fill this part of the prober, with room for each relay to have grown.
	batchFill, roomToGrow = 0.85, 2
)

// sweeps is the plan of the authority's own probes. A sweep probes every relay once.
type sweeps struct {
	sweep     int
	sweepEnd  time.Time
	plan      []plannedBatch // by ascending time
	batchSlot int64
}

type plannedBatch struct {
	at      time.Time
	members []*subject
}

// SetBandwidth changes the prober's bandwidth. A batch that is recorded after it
// is lowered, and comes near it, counts as having filled the prober.
func (s *Survey) SetBandwidth(bitsPerSecond int64) { s.config.Bandwidth = bitsPerSecond }

// NextBatch returns relays to probe now, all at the same time, each at up to its Bandwidth. If
// there are none, it returns when to ask again, unless Update is called first.
func (s *Survey) NextBatch(now time.Time) (batch []weights.Candidate, wake time.Time) {
	unprobed := func(r *subject) bool { return len(r.anchor) == 0 }
	switch {
	case s.config.Notice == 0 && slices.ContainsFunc(s.current, unprobed) && (len(s.plan) == 0 || s.plan[0].at.After(now)):
		s.plan = slices.Insert(s.plan, 0, plannedBatch{now, s.pack(slices.DeleteFunc(slices.Clone(s.current), func(r *subject) bool { return !unprobed(r) }))[0]})
	case s.doc != nil:
		if len(s.plan) == 0 && !now.Before(s.sweepEnd) {
			s.planSweep(now)
		}
	case s.config.Notice == 0:
	case s.foundsAlone():
		s.plan = []plannedBatch{{now, s.current}}
	default:
		s.plan = nil
	}
	if len(s.plan) == 0 {
		return nil, later(s.sweepEnd, now.Add(s.config.ProbeLength))
	}
	slot := s.freeTurn(later(now, s.plan[0].at))
	if start := later(s.config.slotStart(slot), s.plan[0].at); start.After(now) {
		return nil, start
	}
	for _, r := range s.plan[0].members {
		if r.reachable {
			c := r.Candidate
			c.Bandwidth = int64(1000 * s.probeKbit(r))
			batch, s.batchSlot, r.probed = append(batch, c), slot, true
		}
	}
	s.plan = s.plan[1:]
	return batch, now
}

func (s *Survey) batchKbit() float64 { return batchFill * float64(s.config.Bandwidth) / 1000 }

// planSweep spreads the relays over the next period, at secret times.
func (s *Survey) planSweep(now time.Time) {
	s.sweep++
	s.sweepEnd = now.Add(s.config.period())
	for _, members := range s.pack(slices.Clone(s.current)) {
		s.plan = append(s.plan, plannedBatch{now.Add(s.within(s.config.period())), members})
	}
	slices.SortStableFunc(s.plan, func(a, b plannedBatch) int { return a.at.Compare(b.at) })
}

// probeKbit is the most that a probe asks of a relay, so that none can crowd out the rest of its batch.
func (s *Survey) probeKbit(r *subject) float64 {
	kbit := min(r.claim(), float64(s.config.Bandwidth)/1000)
	if known := max(r.anchor.mean(), r.asked); r.probed && known > 0 && s.doc != nil {
		return min(kbit, roomToGrow*known)
	}
	return kbit
}

// pack divides relays at random into batches that fit the prober.
func (s *Survey) pack(relays []*subject) (batches [][]*subject) {
	s.rng.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	var used float64
	for _, r := range relays {
		need := s.probeKbit(r)
		if len(batches) == 0 || used+need > s.batchKbit() || len(batches[len(batches)-1]) == MaxBatch {
			batches, used = append(batches, nil), 0
		}
		batches[len(batches)-1], used = append(batches[len(batches)-1], r), used+need
	}
	return batches
}

// RecordBatch takes the rate of each relay of a batch, with the chat that it says
// it sent meanwhile, up to ChatKbit; 0 if its probe failed.
func (s *Survey) RecordBatch(batch []weights.Candidate, bitsPerSecond []int64) {
	var total int64
	for _, rate := range bitsPerSecond {
		total += rate
	}
	// A full prober shows only that the relays can do at least this much.
	full := len(batch) > 1 && total > s.config.Bandwidth/10*9
	if total == 0 && len(batch) > 1 {
		return // it is this authority that is cut off
	}
	for i, c := range batch {
		r, kbit := s.subjects[c.ID], float64(bitsPerSecond[i])/1000
		switch {
		case r == nil || full && kbit < r.asked || s.doc == nil && kbit == 0:
		case s.doc == nil:
			r.forget()
			r.add(finding{strict: kbit, enough: kbit, best: kbit}, kbit, s.windowLength())
			r.anchor, r.asked, r.longTerm, r.peaked, r.founded = window{kbit}, kbit, kbit, true, true
		case len(r.anchor) == 0 && s.config.Notice > 0:
			r.anchor = window{max(kbit, s.estimate(r)), kbit} // so that one poor probe does not set the ceiling
		default:
			r.anchor.add(kbit, s.windowLength())
		}
	}
}
