package report

import (
	"fmt"
	"slices"

	"lanternpost/lab/figures"
	"lanternpost/lab/netem/bundle"
	"lanternpost/lab/testnet/plan"
)

// Past these limits, a run measures the switches as well as the network.
const (
	maxLateP99Millis = 5
	maxLostShare     = 0.001
)

// Switches describes the machines' switches, up to the last send.
type Switches struct {
	bundle.Stats
	LateP99   int     `json:"late_p99_ms"`
	LateP999  int     `json:"late_p999_ms"`
	LateMost  int     `json:"late_most_ms"`
	LostShare float64 `json:"share_lost"`
	// These are the cores that one switch took.
	MedianCores float64 `json:"median_cores"`
	MostCores   float64 `json:"most_cores"`
}

// addSwitches needs the machines.
func (r *Report) addSwitches(p *plan.Plan, records []*Record) {
	if !p.Bundles {
		return
	}
	s := &Switches{}
	var cores []float64
	for i, record := range records {
		s.Add(record.Switch)
		cores = append(cores, r.Machines[i].SwitchCores)
	}
	slices.Sort(cores)
	s.MedianCores, s.MostCores = figures.Quantile(cores, 0.5), figures.Quantile(cores, 1)
	s.LateP99, s.LateP999, s.LateMost = s.LateMillis(0.01), s.LateMillis(0.001), s.LateMillis(0)
	s.LostShare = figures.Ratio(float64(s.Lost+s.Overflows+s.Refused), float64(s.Sent+s.Overflows))
	s.Late, r.Switches = nil, s
	if s.LateP99 > maxLateP99Millis || s.LostShare > maxLostShare {
		r.Warnings = append(r.Warnings, fmt.Sprintf("the switches were %d ms late at the p99 and lost %.2f%% of the datagrams, so the figures measure them too", s.LateP99, 100*s.LostShare))
	}
}

func (s *Switches) lines(b *figures.Page) {
	if s == nil {
		return
	}
	b.Line("switches: %d datagrams, %.1f and %.0f bytes a bundle; cores of one, median/most: %.2f/%.2f",
		s.Sent, figures.Ratio(float64(s.Sent), float64(s.Bundles)), figures.Ratio(float64(s.Bytes), float64(s.Bundles)), s.MedianCores, s.MostCores)
	b.Line("late by p99/p99.9/most (ms): %d/%d/%d; lost %d in bundles and %d at intakes (%.3f%%); refused %d",
		s.LateP99, s.LateP999, s.LateMost, s.Lost, s.Overflows, 100*s.LostShare, s.Refused)
}
