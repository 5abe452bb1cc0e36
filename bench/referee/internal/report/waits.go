package report

import (
	"slices"
	"time"

	"lanternpost/internal/lab/figures"
	"lanternpost/internal/lab/scenario"
	"lanternpost/internal/lab/stats"
)

func waitsByClass(s *scenario.Scenario, waits []time.Duration) (small, coldFirst, attachments figures.Waits) {
	var smalls, colds, larges []time.Duration
	used := make([]bool, len(s.Streams))
	for i, send := range s.Sends {
		if send.Small() {
			smalls = append(smalls, waits[i])
			if s.Streams[send.Stream].Cold() && !used[send.Stream] {
				colds = append(colds, waits[i])
			}
		} else {
			larges = append(larges, waits[i])
		}
		used[send.Stream] = true
	}
	return figures.Summarise(smalls), figures.Summarise(colds), figures.Summarise(larges)
}

func goodput(s *scenario.Scenario, waits []time.Duration) figures.Goodput {
	var inTime float64
	var rates []float64
	for i, send := range s.Sends {
		rate := 0.0
		if waits[i] != figures.Never {
			rate = figures.Mbit(float64(send.Payload()), waits[i])
			if send.At+waits[i] <= s.Duration() {
				inTime += float64(send.Payload())
			}
		}
		if !send.Small() {
			rates = append(rates, rate)
		}
	}
	slices.Sort(rates)
	return figures.Goodput{Total: figures.Mbit(inTime, s.Duration()), AttachmentP10: stats.Quantile(rates, 0.1), AttachmentP50: stats.Quantile(rates, 0.5)}
}
