package authority

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/authority/survey"
	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// recallAfter is how long a founding may go without a drill before it tries again the relays that proved too little.
const recallAfter = 10 * time.Second

// drill calls this authority's own drills until the network is founded, and then takes part in the shared ones.
func (s *surveyor) drill(ctx context.Context) {
	if s.driller == nil {
		return
	}
	select {
	case <-s.log.Checked(): // it now knows whether the network has been founded
	case <-ctx.Done():
	}
	for logged, drilled := "", time.Now(); ctx.Err() == nil && s.tracker.Current() == nil; {
		if s.drillFounders(ctx) {
			drilled = time.Now()
		} else if time.Since(drilled) > recallAfter {
			s.with((*survey.Survey).Recall)
		}
		if cause := s.unwitnessed(); cause != "" && cause != logged {
			s.logger.Warn("the founding waits", "cause", cause)
			logged = cause
		}
	}
	var holding sync.WaitGroup
	defer holding.Wait()
	for planned := uint64(0); ctx.Err() == nil; {
		state, changed := s.agreed.watch()
		if doc := state.Latest(); doc != nil && doc.Epoch > planned && !state.Signing() {
			planned = doc.Epoch
			holding.Go(func() { s.drillEpoch(ctx, state.State) })
		}
		pause(ctx, time.Hour, changed)
	}
}

// drillFounders holds one drill in this authority's next turn, or waits a while if none is needed.
func (s *surveyor) drillFounders(ctx context.Context) (held bool) {
	_, changed := s.registry.changes.watch()
	reachable := len(s.registry.reachable())
	if reachable < s.quota() { // calls would wait behind the greetings of those still arriving, and the drill would fail
		pause(ctx, 20*time.Millisecond, nil)
		pause(ctx, time.Second, changed)
		return false
	}
	notice := s.charter.notice(reachable, true)
	start := s.turnAfter(s.log.Now().Add(notice))
	pause(ctx, start.Sub(s.log.Now())-notice, nil)
	var d *survey.Drill
	if s.absentWitness() == nil {
		s.with(func(plan *survey.Survey) { d = plan.FoundingDrill(s.charter.Witnesses) })
	}
	if d != nil {
		s.hold(ctx, d, start, nil)
	} else if pause(ctx, 20*time.Millisecond, nil) { // a flood of descriptors must not keep the survey rebuilding
		pause(ctx, time.Second, changed)
	}
	return d != nil
}

// turnAfter returns the start of this authority's next turn in a founding. Turns are counted
// on the wall clock, and are a quarter longer than a drill, which allows for small errors.
func (s *surveyor) turnAfter(t time.Time) time.Time {
	members := slices.SortedFunc(slices.Values(s.charter.memberKeys()), func(a, b keys.ID) int { return bytes.Compare(a[:], b[:]) })
	turn := s.charter.probeLength() * 5 / 4
	round, own := turn*time.Duration(len(members)), turn*time.Duration(slices.Index(members, s.identity.ID()))
	return t.Add(-own).Truncate(round).Add(round + own)
}

// drillEpoch calls the drill that follows a state, if one does. All that it plans from is agreed, so the other authorities call the same.
func (s *surveyor) drillEpoch(ctx context.Context, state *ledger.State) {
	doc, notice := state.Latest(), s.charter.notice(len(state.Relays), false)
	var start time.Time
	var due bool
	s.with(func(plan *survey.Survey) {
		start, due = plan.Schedule(doc, max(s.charter.probeInterval(), 2*(notice+s.charter.probeLength())), notice)
	})
	if !due || start.Sub(s.log.Now()) < notice/2 || len(state.Terms.Witnesses) == 0 && !state.Terms.PrivateNetwork {
		return
	}
	var candidates []weights.Candidate
	for _, relay := range state.Relays {
		if !relay.Leaving {
			candidates = append(candidates, relay.Candidate())
		}
	}
	d := survey.Plan(survey.Muster(state.Weights, candidates, state.Terms.Witnesses), doc.Hash())
	for left := notice; left > 0 && ctx.Err() == nil; pause(ctx, left, nil) {
		left = s.until(start.Add(-notice))
	}
	s.hold(ctx, d, start, doc)
}

func (s *surveyor) hold(ctx context.Context, d *survey.Drill, start time.Time, doc *consensus.Document) {
	var counts []survey.Count
	if doc == nil && s.believing {
		counts = d.FullCounts()
	} else {
		counts = s.driller.Drill(ctx, d, time.Now().Add(start.Sub(s.log.Now())), s.charter.probeLength(), doc)
	}
	if ctx.Err() != nil || doc == nil && s.tracker.Current() != nil { // relays that have a consensus no longer heed one authority
		return
	}
	s.recordDrill(d, counts)
	s.logDrill(d, counts, doc)
	s.probed.set(struct{}{})
}

// recordDrill leaves out a whole drill while the routes have failed. If it only excused the silent, a line could count twice.
func (s *surveyor) recordDrill(d *survey.Drill, counts []survey.Count) {
	if s.registry.routesFailed.Load() {
		return
	}
	d.NoteDetours(func(id keys.ID) bool { return s.registry.onlyByDetour(id, time.Now()) })
	s.with(func(plan *survey.Survey) { plan.RecordDrill(d, counts) })
}

func (s *surveyor) logDrill(d *survey.Drill, counts []survey.Count, doc *consensus.Document) {
	var answered int
	var asked, received config.Rate
	for i, answer := range counts {
		answered, asked = answered+count(answer.Kbit != nil), asked+1000*config.Rate(d.Calls[i].SizeKbit)
		for _, kbit := range answer.Kbit {
			received += 1000 * config.Rate(kbit)
		}
	}
	s.logger.Info("drill held", "called", len(d.Calls), "answered", answered, "asked", asked, "received", received)
	if answered == 0 && len(d.Calls) > 0 {
		s.logger.Warn("no relay answered the drill; check that probe_length and probe_interval are the same at every authority")
	}
	if doc != nil && d.Shortage > survey.NotableShortage {
		s.logger.Warn("the witnesses are too few to measure the other relays in full; " + nameWitnesses)
	}
}
