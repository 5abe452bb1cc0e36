package authority

import (
	"context"
	"sync"
	"time"

	"lanternpost/internal/authority/survey"
	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/config"
)

// probeLead gives a distant relay's link time to open, so that its probe falls in this authority's turn.
const probeLead = 750 * time.Millisecond

// awaitState waits until this authority knows whether the network has been founded.
func (s *surveyor) awaitState(ctx context.Context) {
	select {
	case <-s.log.Checked():
	case <-ctx.Done():
	}
}

// sleep waits until wake, or for a change of the relays. A flood of descriptors must not keep the survey rebuilding.
func (s *surveyor) sleep(ctx context.Context, wake time.Time, changed <-chan struct{}) {
	if pause(ctx, min(s.until(wake), 20*time.Millisecond), nil) {
		pause(ctx, s.until(wake), changed)
	}
}

// drill calls this authority's drills.
func (s *surveyor) drill(ctx context.Context) {
	s.awaitState(ctx)
	for s.driller != nil && ctx.Err() == nil {
		var d *survey.Drill
		var wake time.Time
		_, changed := s.registry.changes.watch()
		s.with(func(plan *survey.Survey) { d, wake = plan.NextDrill(s.log.Now()) })
		if d == nil {
			s.sleep(ctx, wake, changed)
			continue
		}
		founding := s.tracker.Current() == nil
		counts := s.driller.Drill(ctx, d, time.Now().Add(d.Start.Sub(s.log.Now())))
		if ctx.Err() != nil || founding && s.tracker.Current() != nil { // its answers met every relay's first download
			continue
		}
		s.with(func(plan *survey.Survey) { plan.RecordDrill(d, counts) })
		s.logDrill(d, counts)
		s.probed.set(struct{}{})
	}
}

func (s *surveyor) logDrill(d *survey.Drill, counts []survey.Count) {
	var answered int
	var asked, received, chat config.Rate
	for i, answer := range counts {
		answered += count(answer.ReceivedKbit != nil)
		asked, chat = asked+1000*config.Rate(d.Calls[i].Kbit()), chat+1000*config.Rate(answer.ChatKbit)
		for _, kbit := range answer.ReceivedKbit {
			received += 1000 * config.Rate(kbit)
		}
	}
	s.logger.Info("drill held", "called", len(d.Calls), "answered", answered, "asked", asked, "received", received, "chat", chat)
	if s.disputed() {
		s.logger.Warn("the relays' counts contradict each other widely, so this authority lets the total capacity grow no further")
	}
}

// measure runs this authority's own probes, a batch at a time.
func (s *surveyor) measure(ctx context.Context) {
	s.awaitState(ctx)
	for warned := (time.Time{}); ctx.Err() == nil; {
		var batch []weights.Candidate
		var wake time.Time
		_, changed := s.registry.changes.watch()
		s.with(func(plan *survey.Survey) { batch, wake = plan.NextBatch(s.log.Now().Add(s.lead)) })
		if len(batch) == 0 {
			s.sleep(ctx, wake.Add(-s.lead), changed)
			continue
		}
		lag := watchLag()
		rates := s.measureAll(ctx, batch)
		waited := lag()
		lagged := s.overNetwork && s.allowance.judge(batch, rates, waited)
		if lagged && time.Since(warned) > warnEvery {
			warned = time.Now()
			s.logger.Warn("this machine is too busy to measure well; probing less at once", "bandwidth", config.Rate(s.allowance.bandwidth))
		}
		s.with(func(plan *survey.Survey) {
			plan.SetBandwidth(s.allowance.bandwidth)
			plan.RecordBatch(batch, rates)
		})
		s.probed.set(struct{}{})
	}
}

func (s *surveyor) measureAll(ctx context.Context, batch []weights.Candidate) []int64 {
	ctx, cancel := context.WithTimeout(ctx, s.charter.probeLength()+s.lead+handshakeLimit)
	defer cancel()
	rates, start := make([]int64, len(batch)), time.Now().Add(s.lead)
	var probing sync.WaitGroup
	for i, relay := range batch {
		var chatKbit uint32
		s.with(func(plan *survey.Survey) { chatKbit = plan.ChatKbit(relay.ID) })
		probing.Go(func() {
			rate, err := s.prober.Measure(ctx, relay, chatKbit, start, s.charter.probeLength())
			if err == nil {
				rates[i] = rate
			}
			s.logger.Debug("measured", "relay", relay.ID, "bits_per_second", rate, "batch", len(batch), "error", err)
		})
	}
	probing.Wait()
	return rates
}
