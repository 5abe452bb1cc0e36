// Package survey decides how one authority measures the relays, and turns the
// results into its vote. It does no I/O, and is handed its time and randomness.
//
// Once an epoch a drill has all relays prove their capacity to witnesses at the same moment. Service
// probes then check that users get what was measured. docs/weights.md proves the bound that this gives.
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

// Config paces an authority's service probes.
type Config struct {
	Interval, ProbeLength time.Duration
	// BelieveClaims is for a test network that holds no drills.
	BelieveClaims bool
}

// Survey is one authority's probing. It is not safe for concurrent use.
type Survey struct {
	config   Config
	rng      *rand.Rand
	doc      *consensus.Document
	subjects map[keys.ID]*subject // with those lately out of reach
	current  []*subject           // the reachable ones, by ascending ID
	founding
	drilledIn  uint64     // the last drill's epoch
	heldChatIn uint64     // the last drill's epoch, if most witnesses held their chat back for it
	due        []*subject // for a service probe by dueBy, soonest first
	dueBy      time.Time
}

// tookNoPart is what a relay proves in a drill that did not call it, or in which it was silent.
const tookNoPart = 1

// subject is what this authority knows of one relay.
type subject struct {
	weights.Candidate
	reachable  bool
	line       int32  // its index in the document, or -1
	provedKbit uint32 // in the last drill, as a Report has it
	hours      hours
	capacity
	founder
	service
}

// New starts a survey. Relays must not be able to predict rng.
func New(config Config, rng *rand.Rand) *Survey {
	return &Survey{config: config, rng: rng, subjects: map[keys.ID]*subject{}}
}

// Update gives the relays that this authority can reach, and the newest
// document, which is nil until the network has one.
func (s *Survey) Update(reachable []weights.Candidate, doc *consensus.Document) {
	s.doc = doc
	for _, r := range s.subjects {
		r.reachable, r.line = false, -1
	}
	s.current = s.current[:0]
	for _, c := range reachable {
		if r := s.subject(c.ID); !r.reachable {
			r.Candidate, r.reachable, s.current = c, true, append(s.current, r)
			r.readings.heed(&r.Candidate)
		}
	}
	slices.SortFunc(s.current, func(a, b *subject) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	for i := 0; doc != nil && i < len(doc.Relays); i++ {
		if r := s.subjects[doc.Relays[i].ID]; r != nil {
			r.line = int32(i)
		}
	}
	crowded := len(s.subjects) > 4*consensus.MaxRelays
	for id, r := range s.subjects {
		if !r.reachable && r.line < 0 && (crowded || r.readings.gone()) {
			delete(s.subjects, id)
		}
	}
}

func (s *Survey) subject(id keys.ID) *subject {
	if s.subjects[id] == nil {
		s.subjects[id] = &subject{Candidate: weights.Candidate{ID: id}, line: -1, provedKbit: tookNoPart}
	}
	return s.subjects[id]
}

// Reports returns this authority's vote, by ascending ID.
func (s *Survey) Reports() []weights.Report {
	reports := make([]weights.Report, len(s.current))
	for i, r := range s.current {
		reports[i] = weights.Report{ID: r.ID, ProvedKbit: r.provedKbit, ProvedEpoch: s.drilledIn}
		reports[i].Served, reports[i].ServedEpoch = r.served()
		switch {
		case s.config.BelieveClaims:
			reports[i].CapacityKbit = weights.Kbit(r.Bandwidth)
			if s.doc != nil {
				reports[i].ProvedKbit, reports[i].ProvedEpoch = reports[i].CapacityKbit, s.doc.Epoch
			}
		case len(r.readings.kbit) == 0, s.doc == nil && !r.founded, r.line < 0 && r.readings.gone():
		default:
			reports[i].CapacityKbit, reports[i].EarnedKbit = uint32(max(1, s.vote(r)+0.5)), uint32(max(1, r.earned))
		}
	}
	return reports
}

func count[N int | float64](yes bool) N {
	if yes {
		return 1
	}
	return 0
}
