package sim

import (
	"math/rand/v2"
	"time"

	"lanternpost/internal/authority/survey"
	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// foundingLimit is how long the authorities measure before the first document, at most.
const foundingLimit = 30 * time.Minute

// A founding's drill is called a millisecond ahead for each relay, and at least leastNotice. Its answers take answerTime.
const leastNotice, answerTime = 1500 * time.Millisecond, time.Second

// authorities runs the production survey and weights against modelled drills and probes.
type authorities struct {
	world    *world
	rng      *rand.Rand
	params   weights.Params
	surveys  []*survey.Survey
	state    weights.State
	doc      *consensus.Document
	members  []weights.Candidate // that the document was made from
	names    bool                // the charter names the witnesses
	founding time.Duration       // until the slowest had finished its drills
}

func newAuthorities(w *world, seed uint64, names bool) *authorities {
	m := w.spec.Measurement
	a := &authorities{world: w, names: names, rng: rand.New(rand.NewPCG(seed, 2)), params: weights.Params{
		Authorities: m.Authorities, EpochLength: time.Duration(w.spec.Epoch), SubnetRule: w.subnetRule,
		EntryLifetime: time.Duration(w.spec.Demand.EntryLifetime), TierTargets: [consensus.MaxTiers]uint16(w.spec.TierShares),
	}}
	each := max(leastNotice, time.Duration(len(w.relays))*time.Millisecond) + time.Duration(m.ProbeLength) + answerTime
	for range m.Authorities {
		s, took := survey.New(survey.Config{Interval: time.Duration(m.Interval), ProbeLength: time.Duration(m.ProbeLength)}, a.rng), time.Duration(0)
		s.Update(w.candidates(), nil)
		for d := s.FoundingDrill(a.named()); d != nil && took < foundingLimit; d = s.FoundingDrill(a.named()) {
			s.RecordDrill(d, a.drill(d, nil))
			took += each
		}
		a.founding, a.surveys = max(a.founding, took), append(a.surveys, s)
	}
	return a
}

// named returns the witnesses in the charter.
func (a *authorities) named() (ids []keys.ID) {
	for _, r := range a.world.relays {
		if r.witness && a.names {
			ids = append(ids, r.ID)
		}
	}
	return ids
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
	a.members, a.params.Witnesses = in.Candidates, a.named()
	a.doc, a.state, err = weights.Next(a.params, a.state, a.doc, in)
	return a.doc, err
}

func (a *authorities) watch(t *traffic) {
	from, until := a.world.start(), a.world.start().Add(a.params.EpochLength)
	before := a.world.candidates() // the drill comes early in the epoch
	a.hearClaims(t)
	reachable := a.world.candidates()
	var d *survey.Drill
	var counts []survey.Count
	if start, due := a.surveys[0].Schedule(a.doc, time.Duration(a.world.spec.Measurement.Interval), 0); due && !start.Before(from) {
		d = survey.Plan(survey.Muster(a.state, a.members, a.named()), a.doc.Hash())
		counts = a.drill(d, t)
		d.NoteDetours(func(id keys.ID) bool { return a.world.hides(a.world.relays[indexOf(id)]) })
	}
	for _, s := range a.surveys {
		if d != nil {
			s.Update(before, a.doc)
			s.RecordDrill(d, counts)
		}
		s.Update(reachable, a.doc)
		for now := from; now.Before(until); {
			probe, ok, wake := s.NextService(now)
			now = wake
			if ok {
				established, legUp := a.try(probe, t)
				s.RecordService(probe, established, legUp)
			}
		}
	}
}
