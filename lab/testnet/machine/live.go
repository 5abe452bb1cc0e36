package machine

import (
	"maps"
	"slices"
	"time"

	"lanternpost/internal/authority/page"
	"lanternpost/lab/figures"
	"lanternpost/lab/netem"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/node"
)

const (
	// momentLength is such that a moment has a sample from every host that runs.
	momentLength = 2 * sampleInterval
	maxMoments   = 150
)

// live gathers samples into the moments that the network page shows.
type live struct {
	moments     []page.Moment
	origin, end time.Time // of the first moment's start, and of the open one

	// The open moment, by host name.
	relays  map[string]*linkUse
	overdue map[string]int
	waits   figures.Histogram
}

type linkUse struct {
	netem.Usage
	mbit   float64
	length time.Duration
}

// add takes a sample that came at now. A nil live takes nothing.
func (l *live) add(from scenario.Host, s *node.Sample, now time.Time) {
	if l == nil || s.Period < 0 {
		return
	}
	if l.origin.IsZero() {
		// Moments then end between two rounds of samples.
		l.origin = now.Add(-sampleInterval / 2)
	}
	if now.After(l.end) {
		l.close()
		l.end = l.origin.Add(now.Sub(l.origin).Truncate(momentLength) + momentLength)
		l.relays, l.overdue, l.waits = map[string]*linkUse{}, map[string]int{}, figures.Histogram{}
	}
	if from.Kind == scenario.Relay {
		if l.relays[from.Name] == nil {
			l.relays[from.Name] = &linkUse{mbit: from.Mbit}
		}
		l.relays[from.Name].Add(s.Usage)
		l.relays[from.Name].length += s.Length
	}
	if s.Waits != nil {
		l.waits.Merge(s.Waits.Answered)
		l.overdue[from.Name] = s.Waits.Overdue
	}
}

func (l *live) close() {
	if l.end.IsZero() {
		return
	}
	var relays []figures.Host
	for _, name := range slices.Sorted(maps.Keys(l.relays)) {
		use := l.relays[name]
		relays = append(relays, figures.NewHost(name, use.mbit, use.Usage, use.length, 0, 0))
	}
	waits := l.waits.Waits()
	moment := page.Moment{At: l.end.Sub(l.origin), Waits: page.Waits{Count: waits.Count, P50: float64(waits.P50), P99: float64(waits.P99)}}
	for _, band := range figures.SummariseRelays(relays).Bands {
		moment.Bands = append(moment.Bands, page.Band{Name: band.Name, Relays: band.Relays, Overall: band.Overall, Max: band.Max})
	}
	for _, count := range l.overdue {
		moment.Overdue += count
	}
	l.moments = append(l.moments[max(0, len(l.moments)+1-maxMoments):], moment)
}
