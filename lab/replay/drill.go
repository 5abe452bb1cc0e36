package replay

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/authority/probe"
	"lanternpost/internal/authority/survey"
	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/lab/scenario"
)

// DrillNotice is the time from the change that calls a drill to the drill's start.
const DrillNotice = 3 * time.Second

// Drill is the outcome of one.
type Drill struct {
	Start time.Duration
	// Readings are the authority's votes after it, as parts of the relays' links, in ascending order.
	// They are 0 until its founding is over, which takes one drill if the relays prove their links.
	Readings []float64
	ByName   map[string]float64 // the same, by relay
}

// surveyor is an authority's real prober and survey. Its readings are reported, and not published.
type surveyor struct {
	prober  *probe.Prober
	survey  *survey.Survey
	founded bool
	drills  uint64
}

func (h *host) startSurveyor(length time.Duration) {
	w := h.world
	h.surveyor = &surveyor{
		prober: probe.New(h.identity, h.machine.ListenUDP(port), int64(h.Mbit*1e6)),
		survey: survey.New(survey.Config{ProbeLength: length}, rand.New(rand.NewPCG(w.config.Seed, uint64(h.index)))),
	}
	w.running.Go(func() {
		<-w.ctx.Done()
		h.surveyor.prober.Close()
	})
}

// plan returns a founding's next drill, and once that is over an epoch's. Its sizes follow from this authority's votes alone.
func (s *surveyor) plan(relays []weights.Candidate, state weights.State, doc *consensus.Document) *survey.Drill {
	if !s.founded {
		s.survey.Update(relays, nil)
		if d := s.survey.FoundingDrill(nil); d != nil {
			return d
		}
	}
	s.survey.Update(relays, doc)
	s.founded, s.drills = true, s.drills+1
	members := survey.Muster(state, relays, nil)
	for i, report := range s.survey.Reports() { // both are by ascending ID
		members[i].EarnedKbit = cmp.Or(report.EarnedKbit, members[i].EarnedKbit)
	}
	return survey.Plan(members, sha256.Sum256(binary.BigEndian.AppendUint64(nil, s.drills)))
}

// callDrill has all authorities call one, and reports this one's votes. The last must be over.
func (h *host) callDrill(length time.Duration) (undo func()) {
	w, doc := h.world, h.world.council.tracker.Current()
	for _, member := range w.council.members {
		if member.surveyor == nil {
			member.startSurveyor(length)
		}
	}
	var relays []weights.Candidate
	hosts := map[keys.ID]*host{}
	for _, r := range w.hosts {
		if r.Kind == scenario.Relay {
			relays, hosts[r.identity.ID()] = append(relays, r.candidate()), r
		}
	}
	s := h.surveyor.survey
	d := h.surveyor.plan(relays, w.council.state, doc)
	outcome, start := Drill{Start: w.meter.elapsed() + DrillNotice, ByName: map[string]float64{}}, time.Now().Add(DrillNotice)
	w.running.Go(func() {
		var calling sync.WaitGroup
		for _, member := range w.council.members {
			calling.Go(func() {
				if counts := member.surveyor.prober.Drill(w.ctx, d, start, length, doc); member == h {
					s.RecordDrill(d, counts)
				}
			})
		}
		calling.Wait()
		for _, report := range s.Reports() {
			r := hosts[report.ID]
			outcome.ByName[r.Name] = float64(report.CapacityKbit) / (1000 * r.Mbit)
			outcome.Readings = append(outcome.Readings, outcome.ByName[r.Name])
		}
		slices.Sort(outcome.Readings)
		w.meter.mu.Lock()
		defer w.meter.mu.Unlock()
		w.meter.drills = append(w.meter.drills, outcome)
	})
	return func() {}
}
