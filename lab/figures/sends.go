package figures

import (
	"slices"
	"time"

	"lanternpost/lab/scenario"
)

// WaitsByClass summarises the waits of a scenario's sends. coldFirst is the first message of each cold stream.
func WaitsByClass(s *scenario.Scenario, waits []time.Duration) (small, coldFirst, attachments Waits) {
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
	return Summarise(smalls), Summarise(colds), Summarise(larges)
}

// GoodputOf computes the goodput from the waits of a scenario's sends.
func GoodputOf(s *scenario.Scenario, waits []time.Duration) Goodput {
	var inTime float64
	var rates []float64
	for i, send := range s.Sends {
		rate := 0.0
		if waits[i] != Never {
			rate = Mbit(float64(send.Payload()), waits[i])
			if send.At+waits[i] <= s.Duration() {
				inTime += float64(send.Payload())
			}
		}
		if !send.Small() {
			rates = append(rates, rate)
		}
	}
	slices.Sort(rates)
	return Goodput{Total: Mbit(inTime, s.Duration()), AttachmentP10: Quantile(rates, 0.1), AttachmentP50: Quantile(rates, 0.5)}
}

// FloorOf computes the floor of a scenario's small messages.
func FloorOf(s *scenario.Scenario) Floor {
	messages := map[Ends]float64{}
	for _, send := range s.Sends {
		if stream := s.Streams[send.Stream]; send.Small() {
			messages[Ends{From: s.Hosts[stream.Client].Region, To: s.Hosts[stream.Destination].Region}]++
		}
	}
	return PropagationFloor(s, messages)
}
