package figures

import (
	"maps"
	"math"
	"slices"

	"lanternpost/lab/scenario"
)

// Floor gives the small messages' round trips from propagation alone.
type Floor struct {
	Direct Spread `json:"direct"`
	// BestPath is through the best-placed entry, middle and exit regions.
	BestPath Spread `json:"best_path"`
	// RandomPath is through three relays, each drawn in proportion to capacity.
	RandomPath Spread `json:"random_path"`
}

// Spread is two quantiles of a round trip.
type Spread struct {
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
}

// Distribution maps a round trip in milliseconds to its weight.
type Distribution map[float64]float64

func (d Distribution) quantile(q float64) (value float64) {
	total := 0.0
	for _, weight := range d {
		total += weight
	}
	left := q * total
	for _, value = range slices.Sorted(maps.Keys(d)) {
		left -= d[value]
		if left <= 0 {
			break
		}
	}
	return value
}

// Spread returns the median and the 99th percentile.
func (d Distribution) Spread() Spread { return Spread{d.quantile(0.5), d.quantile(0.99)} }

// Ends are the regions of a stream's client and destination.
type Ends struct{ From, To string }

// PropagationFloor computes the floor from the count of small messages between each pair of regions.
func PropagationFloor(s *scenario.Scenario, messages map[Ends]float64) Floor {
	direct, best, random := Distribution{}, Distribution{}, Distribution{}
	for e, count := range messages {
		direct[RoundTrip(s, e.From, e.To)] += count
		shortest := math.Inf(1)
		for path, chance := range randomPaths(s, e.From, e.To) {
			random[path] += count * chance
			shortest = min(shortest, path)
		}
		if !math.IsInf(shortest, 1) {
			best[shortest] += count
		}
	}
	return Floor{direct.Spread(), best.Spread(), random.Spread()}
}

func randomPaths(s *scenario.Scenario, from, to string) Distribution {
	entries := regionShares(s, func(h scenario.Host) bool { return h.Entry })
	middles := regionShares(s, func(scenario.Host) bool { return true })
	exits := regionShares(s, func(h scenario.Host) bool { return h.Exit })
	paths := Distribution{}
	for entry, p := range entries {
		for middle, q := range middles {
			for exit, r := range exits {
				paths[RoundTrip(s, from, entry, middle, exit, to)] += p * q * r
			}
		}
	}
	return paths
}

// RoundTrip is the propagation delay through the regions and back.
func RoundTrip(s *scenario.Scenario, regions ...string) (ms float64) {
	for i := 1; i < len(regions); i++ {
		oneWay, _ := s.OneWay(regions[i-1], regions[i])
		ms += 2 * Millis(oneWay)
	}
	return ms
}

// regionShares returns each region's share of the capacity of the eligible relays.
func regionShares(s *scenario.Scenario, eligible func(scenario.Host) bool) map[string]float64 {
	shares, total := map[string]float64{}, 0.0
	for _, h := range s.Hosts {
		if h.Kind == scenario.Relay && eligible(h) {
			shares[h.Region] += h.Mbit
			total += h.Mbit
		}
	}
	for region := range shares {
		shares[region] /= total
	}
	return shares
}
