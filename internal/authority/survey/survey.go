// Package survey decides how one authority measures the relays, and turns the
// results into its vote. It does no I/O, and is handed its time and randomness.
//
// A drill has all relays prove their capacity to each other at once. The
// authority's own probes, the anchor, put a ceiling on it. Service probes then check
// that users get what was measured. docs/weights.md argues the bound that this gives.
package survey

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// Config describes one authority's means.
type Config struct {
	Bandwidth   int64         // of its prober, in bits a second
	Interval    time.Duration // see PerInterval
	ProbeLength time.Duration
	// Notice is how long relays need from a drill's call to its start. Without it
	// there are no drills, and the anchor alone decides.
	Notice time.Duration
	// Authorities take turns by Rank, from 0, so that their probes never overlap.
	Rank, Authorities int
	// FoundingRelays is how many the first document needs.
	FoundingRelays int
}

// Survey is one authority's probing. It is not safe for concurrent use.
type Survey struct {
	config   Config
	rng      *rand.Rand
	doc      *consensus.Document
	subjects map[keys.ID]*subject // with those lately out of reach
	current  []*subject           // the reachable ones, by ascending ID
	byLine   []*subject           // the reachable ones, by index in doc

	sweeps
	drills
	secondTries

	services serviceQueue
	waiting  []*subject // reachable, but not in services yet
}

// subject is what this authority knows of one relay.
type subject struct {
	weights.Candidate
	reachable bool
	line      int32 // its index in the document, or -1
	seenSweep int
	anchor    window
	probed    bool // by the authority, at its present address and claim
	capacity
	founder
	service
}

// forgetAfter sweeps out of reach, a relay's history is dropped.
const forgetAfter = 144

// New starts a survey. Relays must not be able to predict rng.
func New(config Config, rng *rand.Rand) *Survey {
	return &Survey{config: config, rng: rng, subjects: map[keys.ID]*subject{}}
}

// Update gives the relays that this authority can reach, and the newest
// document, which is nil until the network has one.
func (s *Survey) Update(reachable []weights.Candidate, doc *consensus.Document) {
	restarted := s.doc == nil && doc != nil
	s.doc = doc
	for _, r := range s.current {
		r.reachable, r.seenSweep = false, s.sweep
	}
	s.current = s.current[:0]
	if restarted {
		s.resume()
	}
	for _, c := range reachable {
		r := s.subject(c.ID)
		if r.reachable {
			continue
		}
		if r.Addr != c.Addr || c.Bandwidth > r.Bandwidth {
			r.anchor, r.probed = nil, false
		}
		r.Candidate, r.reachable = c, true
		s.current = append(s.current, r)
		if !r.queued {
			r.queued = true
			s.waiting = append(s.waiting, r)
		}
	}
	slices.SortFunc(s.current, func(a, b *subject) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	s.findLines()
	crowded := len(s.subjects) > 4*consensus.MaxRelays
	for id, r := range s.subjects {
		if !r.reachable && r.line < 0 && (crowded || s.sweep-r.seenSweep > forgetAfter) {
			delete(s.subjects, id)
		}
	}
}

func (s *Survey) subject(id keys.ID) *subject {
	if s.subjects[id] == nil {
		s.subjects[id] = &subject{Candidate: weights.Candidate{ID: id}, line: -1, seenSweep: s.sweep}
	}
	return s.subjects[id]
}

// resume takes the published capacities for what this authority has not seen itself.
func (s *Survey) resume() {
	for i := range s.doc.Relays {
		line := &s.doc.Relays[i]
		r := s.subject(line.ID)
		if len(r.readings) == 0 {
			r.longTerm, r.asked = float64(line.CapacityKbit), float64(line.CapacityKbit)
		}
	}
}

func (s *Survey) findLines() {
	s.byLine = nil
	for id, r := range s.subjects {
		if s.doc != nil && s.doc.Index(id) < 0 && (r.line >= 0 || !r.reachable) {
			r.capacity = capacity{asked: r.asked, longTerm: r.longTerm, returned: r.returned || r.line >= 0} // it is measured afresh
		}
		r.line = -1
	}
	if s.doc == nil {
		return
	}
	s.byLine = make([]*subject, len(s.doc.Relays))
	for i := range s.doc.Relays {
		if r := s.subjects[s.doc.Relays[i].ID]; r != nil {
			r.line = int32(i)
			if r.reachable {
				s.byLine[i] = r
			}
		}
	}
}

// Reports returns this authority's vote, by ascending ID.
func (s *Survey) Reports() []weights.Report {
	reports := make([]weights.Report, len(s.current))
	for i, r := range s.current {
		reports[i] = weights.Report{ID: r.ID}
		reports[i].Served, reports[i].ServedEpoch = r.served()
		if s.config.Notice == 0 {
			reports[i].CapacityKbit = uint32(r.anchor.mean())
		} else if s.measured(r) {
			reports[i].CapacityKbit = uint32(max(1, s.estimate(r)+0.5))
		}
	}
	return reports
}

// within returns a random duration under d.
func (s *Survey) within(d time.Duration) time.Duration {
	return time.Duration(s.rng.Int64N(max(1, int64(d))))
}
