package generate

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"lanternpost/lab/scenario"
)

// addStall pauses, kills or cuts every fourth middle-only relay, for good, in the
// middle third of the run. Relays are listed by capacity, so victims span the range.
func addStall(s *scenario.Scenario, rng *rand.Rand, duration time.Duration) {
	actions := []scenario.Action{scenario.Pause, scenario.Kill, scenario.Cut}
	middles := 0
	for i, h := range s.Hosts {
		if h.Kind != scenario.Relay || h.Entry || h.Exit {
			continue
		}
		if middles%4 == 0 {
			s.Faults = append(s.Faults, scenario.Fault{
				At:     between(rng, duration/3, 2*duration/3),
				Action: actions[len(s.Faults)%len(actions)],
				Host:   i,
			})
		}
		middles++
	}
}

// addNarrowing deals every third relay to one of four trunks, two with a router's
// buffer and two with a policer's. For the middle half of the run, each trunk carries
// only about two thirds of what its relays need: they use 0.9 of the load's share of their links.
func addNarrowing(s *scenario.Scenario, p Params) {
	buffers := []time.Duration{100 * time.Millisecond, 5 * time.Millisecond}
	const trunks = 4
	for trunk := range trunks {
		first, mbit := 2+3*trunk, 0.0
		for host := first; host < p.Relays; host += 3 * trunks {
			s.Trunks = append(s.Trunks, scenario.Trunk{Name: fmt.Sprintf("trunk%d", trunk), Host: host, Buffer: buffers[trunk%2]})
			mbit += s.Hosts[host].Mbit
		}
		if mbit > 0 {
			s.Faults = append(s.Faults,
				scenario.Fault{At: p.AfterQuarters(1), Action: scenario.Narrow, Host: first, Value: math.Ceil(0.6 * p.Load * mbit)},
				scenario.Fault{At: p.AfterQuarters(3), Action: scenario.Narrow, Host: first, Value: scenario.MaxMbit})
		}
	}
}

// addHalving halves the links of random relays that have a tenth of the capacity between them.
func addHalving(s *scenario.Scenario, rng *rand.Rand, p Params) {
	left := 0.0
	for _, h := range s.Hosts[:p.Relays] {
		left += h.Mbit / 10
	}
	for _, host := range rng.Perm(p.Relays) {
		if mbit := s.Hosts[host].Mbit; mbit <= left {
			left -= mbit
			s.Faults = append(s.Faults,
				scenario.Fault{At: p.AfterQuarters(2), Action: scenario.Cap, Host: host, Value: mbit / 2},
				scenario.Fault{At: p.AfterQuarters(3), Action: scenario.Cap, Host: host, Value: mbit})
		}
	}
}

// addJoiners gives the newcomers the regions and the positions of the fastest relays.
// In a network of slower links, theirs are slower in proportion.
func addJoiners(s *scenario.Scenario, p Params) {
	for i := range p.Joiners {
		h := s.Hosts[i%p.Relays]
		h.Name, h.Mbit, h.LossPercent = fmt.Sprint("joiner", i), math.Round(fastestRelayMbit*min(p.MedianMbit/medianRelayMbit, 1)), 0
		s.Faults = append(s.Faults, scenario.Fault{At: p.JoinTime(), Action: scenario.Join, Host: len(s.Hosts)})
		s.Hosts = append(s.Hosts, h)
	}
}
