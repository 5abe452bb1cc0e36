// Package survey decides which relays an authority probes, with which others
// and when, and turns the results into its vote. It does no I/O, and is handed
// its time and randomness.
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
	Interval    time.Duration // each relay is measured once in this time
	ProbeLength time.Duration
	// Authorities take turns by Rank, from 0, so that their probes never overlap.
	Rank, Authorities int
}

// Survey is one authority's probing. It is not safe for concurrent use.
type Survey struct {
	config   Config
	rng      *rand.Rand
	doc      *consensus.Document
	subjects map[keys.ID]*subject // with those lately out of reach
	current  []*subject           // the reachable ones, by ascending ID
	byLine   []*subject           // the reachable ones, by index in doc

	sweeps   int
	sweepEnd time.Time
	plan     []plannedBatch // by ascending time
	second   [][]*subject   // batches of unsettled relays
	lastSlot int64
	links    int // how many shared links have been numbered

	services serviceQueue
	waiting  []*subject // reachable, but not in services yet
}

// subject is what this authority knows of one relay.
type subject struct {
	weights.Candidate
	reachable  bool
	line       int32 // its index in the document, or -1
	firstSweep int
	seenSweep  int
	capacity
	service
}

// forgetAfter sweeps out of reach, a relay's history is dropped.
const forgetAfter = 48

// New starts a survey. Relays must not be able to predict rng.
func New(config Config, rng *rand.Rand) *Survey {
	return &Survey{config: config, rng: rng, subjects: map[keys.ID]*subject{}}
}

// SetBandwidth changes the prober's bandwidth. A batch that is recorded after it
// is lowered, and comes near it, counts as having filled the prober.
func (s *Survey) SetBandwidth(bitsPerSecond int64) { s.config.Bandwidth = bitsPerSecond }

// Update gives the relays that this authority can reach, and the newest
// document, which is nil until the network has one.
func (s *Survey) Update(reachable []weights.Candidate, doc *consensus.Document) {
	s.doc = doc
	for _, r := range s.current {
		r.reachable, r.seenSweep = false, s.sweeps
	}
	s.current = s.current[:0]
	for _, c := range reachable {
		r := s.subjects[c.ID]
		if r == nil {
			r = &subject{firstSweep: s.sweeps}
			s.subjects[c.ID] = r
		}
		if r.reachable {
			continue
		}
		if r.Addr != c.Addr || c.Bandwidth > r.Bandwidth {
			r.settled = false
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
		if !r.reachable && (crowded || s.sweeps-r.seenSweep > forgetAfter) {
			delete(s.subjects, id)
		}
	}
}

func (s *Survey) findLines() {
	s.byLine = nil
	for _, r := range s.current {
		r.line = -1
	}
	if s.doc == nil {
		return
	}
	s.byLine = make([]*subject, len(s.doc.Relays))
	for i := range s.doc.Relays {
		if r := s.subjects[s.doc.Relays[i].ID]; r != nil && r.reachable {
			s.byLine[i], r.line = r, int32(i)
		}
	}
}

// Reports returns this authority's vote, by ascending ID.
func (s *Survey) Reports() []weights.Report {
	reports := make([]weights.Report, len(s.current))
	for i, r := range s.current {
		reports[i] = weights.Report{ID: r.ID, Served: r.served, ServedEpoch: r.servedEpoch}
		if r.reported > 0 {
			reports[i].CapacityKbit = max(1, weights.Kbit(r.reported))
		}
	}
	return reports
}

// within returns a random duration under d.
func (s *Survey) within(d time.Duration) time.Duration {
	return time.Duration(s.rng.Int64N(max(1, int64(d))))
}
