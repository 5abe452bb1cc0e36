package authority

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/authority/survey"
	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// Prober tests relays. Calls overlap.
type Prober interface {
	// Reach completes a handshake, and returns the newest signed header that the relay holds, if any.
	Reach(ctx context.Context, id keys.ID, addr netip.AddrPort) (header []byte, err error)
	// TryPort completes a handshake at another of a relay's ports. It returns errors.ErrUnsupported if this authority cannot try.
	TryPort(ctx context.Context, id keys.ID, port Port) error
	// TryCircuit reports whether data crossed the probe's circuit in time, and whether it did so by
	// the target's leg. An error means that the outcome says nothing of the target.
	TryCircuit(ctx context.Context, probe survey.ServiceProbe, destination string) (carried, byLeg bool, err error)
}

// Driller is a Prober that can call drills. With any other, relays' claims are believed.
type Driller interface {
	// Drill calls d for start, by the local clock, and returns the answer to each call. doc is the consensus that d follows, or nil.
	Drill(ctx context.Context, d *survey.Drill, start time.Time, length time.Duration, doc *consensus.Document) []survey.Count
}

// surveyor carries out the probes that a survey asks for.
type surveyor struct {
	*authority
	prober      Prober
	driller     Driller                // may be nil
	amend       func([]weights.Report) // may be nil
	probed      watched[struct{}]      // set after each drill
	overNetwork bool
	believing   bool // Hooks.BelieveFounders
	connection  connection

	mu     sync.Mutex
	survey *survey.Survey
	doc    *consensus.Document
	stale  <-chan struct{} // closes when the survey's relays are out of date
}

func newSurveyor(a *authority, hooks Hooks) *surveyor {
	var secret [32]byte
	cryptorand.Read(secret[:])
	s := &surveyor{authority: a, prober: hooks.Prober, amend: hooks.AmendReports, believing: hooks.BelieveFounders}
	_, s.overNetwork = hooks.Prober.(*networkProber)
	s.driller, _ = hooks.Prober.(Driller)
	settings := survey.Config{Interval: a.charter.probeInterval(), ProbeLength: a.charter.probeLength(), BelieveClaims: s.driller == nil}
	s.survey = survey.New(settings, rand.New(rand.NewChaCha8(secret)))
	return s
}

// with calls use on an up-to-date survey.
func (s *surveyor) with(use func(*survey.Survey)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	doc := s.tracker.Current()
	if s.stale == nil || closed(s.stale) || doc != s.doc {
		_, s.stale = s.registry.changes.watch()
		s.doc = doc
		s.survey.Update(s.registry.reachable(), doc)
	}
	use(s.survey)
}

func (s *surveyor) reports() (reports []weights.Report) {
	s.with(func(plan *survey.Survey) {
		reports = plan.Reports()
		if s.witnessProblem(plan) != nil { // no capacity, and so no first consensus
			for i := range reports {
				reports[i].CapacityKbit, reports[i].EarnedKbit = 0, 0
			}
		}
	})
	s.registry.noteDetours(reports, time.Now())
	if s.amend != nil {
		s.amend(reports)
	}
	return reports
}

// reading returns a relay's capacity in kbit/s as this authority would report it.
func (s *surveyor) reading(id keys.ID) uint32 {
	reports := s.reports()
	if i := slices.IndexFunc(reports, func(r weights.Report) bool { return r.ID == id }); i >= 0 {
		return reports[i].CapacityKbit
	}
	return 0
}

func countMeasured(reports []weights.Report) (measured int) {
	for _, report := range reports {
		measured += count(report.CapacityKbit > 0)
	}
	return measured
}
