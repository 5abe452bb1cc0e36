package sim

import (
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

// A drill is called a millisecond ahead for each relay, and at least leastNotice. Its answers take answerTime.
const leastNotice, answerTime = 1500 * time.Millisecond, time.Second

func (w *world) notice() time.Duration {
	return max(leastNotice, time.Duration(len(w.relays))*time.Millisecond)
}

// authorities runs the production survey and weights against modelled probes.
type authorities struct {
	world    *world
	rng      *rand.Rand
	params   weights.Params
	surveys  []*survey.Survey
	state    weights.State
	doc      *consensus.Document
	founding time.Duration // until the slowest had measured nearly every relay
}

func newAuthorities(w *world, seed uint64, notice time.Duration) *authorities {
	m := w.spec.Measurement
	a := &authorities{world: w, rng: rand.New(rand.NewPCG(seed, 2)), params: weights.Params{
		Authorities: m.Authorities, EpochLength: time.Duration(w.spec.Epoch), SubnetRule: w.subnetRule,
		EntryLifetime: time.Duration(w.spec.Demand.EntryLifetime), TierTargets: [consensus.MaxTiers]uint16(w.spec.TierShares),
	}}
	for rank := range m.Authorities {
		s := survey.New(survey.Config{
			Bandwidth: int64(m.Bandwidth), Interval: time.Duration(m.Interval), ProbeLength: time.Duration(m.ProbeLength),
			Notice: notice, Rank: rank, Authorities: m.Authorities,
		}, a.rng)
		s.Update(w.candidates(), nil)
		from := w.start().Add(-foundingLimit)
		now := from
		for now.Before(w.start()) && !measured(s) {
			now = a.measure(s, rank, now, now.Add(time.Second), nil)
		}
		a.founding = max(a.founding, now.Sub(from))
		a.surveys = append(a.surveys, s)
	}
	return a
}

// measured reports whether an authority has readings of all relays, but for the few whose answers were lost.
func measured(s *survey.Survey) bool {
	reports := s.Reports()
	all := len(reports)
	return len(slices.DeleteFunc(reports, func(r weights.Report) bool { return r.CapacityKbit > 0 })) <= all/200
}

func (a *authorities) publish(candidates []weights.Candidate) (*consensus.Document, error) {
	return a.decide(a.votes(candidates))
}

func (a *authorities) votes(candidates []weights.Candidate) weights.Input {
	in := weights.Input{Start: a.world.start(), Candidates: candidates}
	for rank, s := range a.surveys {
		vote := weights.Vote{Authority: keys.ID{byte(rank)}, Reports: s.Reports()}
		if rank < consensus.Faulty(len(a.surveys)) {
			a.world.lie(vote.Reports, a.state.Epoch)
		}
		in.Votes = append(in.Votes, vote)
	}
	return in
}

func (a *authorities) decide(in weights.Input) (*consensus.Document, error) {
	var err error
	a.doc, a.state, err = weights.Next(a.params, a.state, a.doc, in)
	return a.doc, err
}

func (a *authorities) watch(t *traffic) {
	from, until := a.world.start(), a.world.start().Add(a.params.EpochLength)
	reachable := a.world.candidates()
	for rank, s := range a.surveys {
		s.Update(reachable, a.doc)
		a.measure(s, rank, from, until, t)
		for now := from; now.Before(until); {
			probe, ok, wake := s.NextService(now)
			now = wake
			if ok {
				established, legUp := a.try(probe, t)
				s.RecordService(probe, established, legUp)
			}
		}
		if s.Disputed() {
			t.disputed += 1 / float64(len(a.surveys))
		}
	}
	a.world.adapt(t.disputed > 0)
}

// measure plays the drills and probes of one period, in which links carry this
// traffic, or none. It returns when the last of them has been answered.
func (a *authorities) measure(s *survey.Survey, rank int, now, until time.Time, t *traffic) time.Time {
	answered := until
	for now.Before(until) {
		drill, drillWake := s.NextDrill(now)
		if drill != nil {
			s.RecordDrill(drill, a.drill(drill, rank, t))
			answered = slices.MaxFunc([]time.Time{until, drill.Start.Add(drill.Length + answerTime)}, time.Time.Compare)
			if t == nil {
				break // in a founding the next depends on it
			}
		}
		batch, wake := s.NextBatch(now)
		if len(batch) > 0 {
			s.RecordBatch(batch, a.probe(s, batch))
		}
		now = slices.MinFunc([]time.Time{wake, drillWake}, time.Time.Compare)
	}
	return answered
}
