package sim

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost/internal/authority/survey"
	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// foundingLimit is how long the authorities measure before the first document, at most.
const foundingLimit = 24 * time.Hour

// authorities runs the production survey and weights against modelled probes.
type authorities struct {
	world   *world
	rng     *rand.Rand
	params  weights.Params
	surveys []*survey.Survey
	state   weights.State
	doc     *consensus.Document
}

func newAuthorities(w *world, seed uint64) *authorities {
	m := w.spec.Measurement
	a := &authorities{world: w, rng: rand.New(rand.NewPCG(seed, 2)), params: weights.Params{
		Authorities: m.Authorities, EpochLength: time.Duration(w.spec.Epoch), SubnetRule: w.subnetRule,
		EntryLifetime: time.Duration(w.spec.Demand.EntryLifetime), TierTargets: [consensus.MaxTiers]uint16(w.spec.TierShares),
	}}
	for rank := range m.Authorities {
		s := survey.New(survey.Config{
			Bandwidth: int64(m.Bandwidth), Interval: time.Duration(m.Interval), ProbeLength: time.Duration(m.ProbeLength),
			Rank: rank, Authorities: m.Authorities,
		}, a.rng)
		s.Update(w.candidates(), nil)
		unmeasured := func(r weights.Report) bool { return r.CapacityKbit == 0 }
		for now := w.start().Add(-foundingLimit); now.Before(w.start()) && slices.ContainsFunc(s.Reports(), unmeasured); now = now.Add(time.Minute) {
			a.measure(s, now, now.Add(time.Minute))
		}
		a.surveys = append(a.surveys, s)
	}
	return a
}

func (a *authorities) publish(candidates []weights.Candidate) (*consensus.Document, error) {
	in := weights.Input{Start: a.world.start(), Candidates: candidates}
	for rank, s := range a.surveys {
		vote := weights.Vote{Authority: keys.ID{byte(rank)}, Reports: s.Reports()}
		if rank < consensus.Faulty(len(a.surveys)) {
			a.world.lie(vote.Reports, a.state.Epoch)
		}
		in.Votes = append(in.Votes, vote)
	}
	var err error
	a.doc, a.state, err = weights.Next(a.params, a.state, a.doc, in)
	return a.doc, err
}

func (a *authorities) watch(t *traffic) {
	from, until := a.world.start(), a.world.start().Add(a.params.EpochLength)
	reachable := a.world.candidates()
	for _, s := range a.surveys {
		s.Update(reachable, a.doc)
		a.measure(s, from, until)
		for now := from; now.Before(until); {
			probe, ok, wake := s.NextService(now)
			if now = wake; ok {
				established, legUp := a.try(probe, t)
				s.RecordService(probe, established, legUp)
			}
		}
	}
}

// measure plays the capacity probes of one period. Identities that are probed
// together divide their link, and all divide the prober's.
func (a *authorities) measure(s *survey.Survey, now, until time.Time) {
	m := a.world.spec.Measurement
	for now.Before(until) {
		batch, wake := s.NextBatch(now)
		if now = wake; len(batch) == 0 {
			continue
		}
		asked := map[*link]float64{}
		for _, c := range batch {
			asked[a.world.relays[indexOf(c.ID)].link] += float64(c.Bandwidth)
		}
		rates, total := make([]float64, len(batch)), 0.0
		for i, c := range batch {
			l := a.world.relays[indexOf(c.ID)].link
			rates[i] = float64(c.Bandwidth) * min(1, l.capacity/asked[l]) * min(1, l.capacity/(l.flood+min(l.capacity, asked[l])))
			rates[i] *= l.bias * math.Exp(m.Noise*a.rng.NormFloat64())
			total += rates[i]
		}
		readings := make([]int64, len(batch))
		for i, rate := range rates {
			readings[i] = int64(rate * min(1, float64(m.Bandwidth)/total))
		}
		s.RecordBatch(batch, readings)
	}
}

// try plays a service probe. No relay can tell it from a user's circuit.
func (a *authorities) try(probe survey.ServiceProbe, t *traffic) (established, legUp bool) {
	w := a.world
	entry, exit := indexOf(probe.Path.Entry.ID), indexOf(probe.Path.Exit.ID)
	odds := (1 - w.spec.Measurement.ServiceLoss) * t.served[entry] * t.served[exit] * (1 - w.stallOdds(entry, exit))
	return a.rng.Float64() < odds, a.rng.Float64() < t.served[indexOf(probe.Target)]
}
