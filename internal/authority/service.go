package authority

import (
	"context"
	"sync"
	"time"

	"lanternpost/internal/authority/probe"
	"lanternpost/internal/authority/survey"
)

const (
	leastServiceGap = 10 * time.Millisecond
	// All authorities' service probes together take at most this part of the exits' weight.
	serviceShare = 0.03
	// After this many failures in a row, it is the destination or this authority that is down.
	outageFailures = 4
)

// tryCircuits runs the service probes.
func (s *surveyor) tryCircuits(ctx context.Context) {
	var trying sync.WaitGroup
	defer trying.Wait()
	failures := map[string]int{} // in a row, by destination; used only inside with
	for {
		changed, doc := s.tracker.Changed(), s.tracker.Current()
		var attempt survey.ServiceProbe
		var due bool
		wake, gap, destination := time.Now().Add(time.Hour), leastServiceGap, s.inboxes.pick(doc)
		if destination != "" {
			s.with(func(plan *survey.Survey) { attempt, due, wake = plan.NextService(time.Now()) })
		}
		if due {
			trying.Go(func() { s.tryCircuit(ctx, attempt, destination, failures) })
		}
		if due && attempt.Bulk && s.overNetwork {
			bytesPerSecond := serviceShare * 1000 / 8 * float64(max(doc.Pools().Exits.Total(), 1000)) / float64(len(s.charter.Members))
			gap = max(gap, time.Duration(probe.BulkSize/bytesPerSecond*float64(time.Second)))
		}
		if !pause(ctx, gap, nil) || !pause(ctx, time.Until(wake), changed) {
			return
		}
	}
}

func (s *surveyor) tryCircuit(ctx context.Context, attempt survey.ServiceProbe, destination string, failures map[string]int) {
	carried, byLeg, err := s.prober.TryCircuit(ctx, attempt, destination)
	s.logger.Debug("tried a circuit", "relay", attempt.Target, "as_middle", attempt.Leg >= 0, "bulk", attempt.Bulk, "carried", carried, "by_leg", byLeg, "error", err)
	if err != nil || ctx.Err() != nil || s.registry.routesFailed.Load() {
		return
	}
	// An entry that this authority cannot reach fails the probe. That counts only against itself, and only if it may be hiding.
	if entry := attempt.Path.Entry.ID; s.registry.onlyByDetour(entry, time.Now()) && (entry != attempt.Target || trusted(s.agreed.value().Terms.Witnesses, entry)) {
		return
	}
	s.with(func(plan *survey.Survey) {
		failures[destination]++
		if carried {
			delete(failures, destination)
		}
		if failures[destination] <= outageFailures {
			plan.RecordService(attempt, carried, byLeg)
		}
	})
}
