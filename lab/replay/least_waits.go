package replay

import (
	"math"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/lab/figures"
)

// LeastWaits are what attachments would wait on their users' first paths, if each had those to itself.
type LeastWaits struct {
	// Lines counts distance and the lines' rates. SlowStart adds TCP's between the exit and the destination, which no relay can change.
	Lines, SlowStart figures.Waits
}

func (w *world) leastWaits() LeastWaits {
	const payloadShare, firstWindow = 0.91, 10 * 1208
	s, hosts := w.scenario, map[[32]byte]*host{}
	for _, h := range w.hosts {
		hosts[h.identity.ID()] = h
	}
	region := func(r consensus.Relay) string { return hosts[r.ID].Region }
	bytesPerMs := func(r consensus.Relay) float64 { return hosts[r.ID].Mbit * payloadShare * 1000 / 8 }
	var lines, slowStart []time.Duration
	for _, send := range s.Sends {
		stream := s.Streams[send.Stream]
		noted, ok := w.meter.paths.Load(stream.User)
		if send.Small() || !ok {
			continue
		}
		p, from, to, size := noted.(path.Path), s.Hosts[stream.Client].Region, s.Hosts[stream.Destination].Region, float64(send.Payload())
		ms, shortest := 0.0, math.Inf(1)
		for left := size; left > 0; ms++ { // each leg carries from when its round trip has passed
			rate := 0.0
			for _, leg := range p.Legs {
				if figures.RoundTrip(s, from, region(p.Entry), region(leg.Middle), region(p.Exit), to) <= ms {
					rate, shortest = rate+bytesPerMs(leg.Middle), min(shortest, ms)
				}
			}
			left -= min(rate, bytesPerMs(p.Entry), bytesPerMs(p.Exit))
		}
		rounds := math.Ceil(math.Log2(size/firstWindow+1)) - 1
		lines = append(lines, time.Duration(ms)*time.Millisecond)
		slowStart = append(slowStart, time.Duration(max(ms, shortest+rounds*figures.RoundTrip(s, region(p.Exit), to)))*time.Millisecond)
	}
	return LeastWaits{figures.Summarise(lines), figures.Summarise(slowStart)}
}
