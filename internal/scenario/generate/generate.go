// Package generate makes the public scenarios from a seed.
package generate

import (
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"lanternpost/internal/scenario"
)

// Params sizes a scenario.
type Params struct {
	Seed     uint64
	Relays   int
	Load     float64 // payload as a share of the bottleneck position's capacity
	Duration time.Duration
	Stall    bool // a quarter of the middle-only relays fail mid-run
}

// Presets are the public scenarios.
var Presets = map[string]Params{
	"smoke": {Seed: 1, Relays: 12, Load: 0.1, Duration: 8 * time.Second},
	"calm":  {Seed: 1, Relays: 60, Load: 0.2, Duration: time.Minute},
	"peak":  {Seed: 1, Relays: 60, Load: 0.5, Duration: time.Minute},
	"stall": {Seed: 1, Relays: 60, Load: 0.5, Duration: time.Minute, Stall: true},
}

const (
	usersPerRelay  = 25
	usersPerClient = 75
)

// Scenario makes the scenario that p describes. The network and the users depend
// only on Seed and Relays, so a load sweep changes nothing but the messages.
func Scenario(p Params) (*scenario.Scenario, error) {
	if p.Relays < 8 || !(p.Load > 0) || p.Duration < time.Second {
		return nil, errors.New("a scenario needs 8 relays or more, a load above 0 and a second or more")
	}
	s := &scenario.Scenario{Delays: delays()}
	users := p.Relays * usersPerRelay
	addHosts(s, rand.New(rand.NewPCG(p.Seed, 1)), p.Relays, (users+usersPerClient-1)/usersPerClient)
	addTraffic(s, rand.New(rand.NewPCG(p.Seed, 2)), users, p)
	if p.Stall {
		addStall(s, rand.New(rand.NewPCG(p.Seed, 3)), p.Duration)
	}
	return s, nil
}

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

// between draws a time in [lo, hi), in whole milliseconds.
func between(rng *rand.Rand, lo, hi time.Duration) time.Duration {
	return (lo + time.Duration(rng.Int64N(int64(hi-lo)))).Truncate(time.Millisecond)
}

func logUniform(rng *rand.Rand, lo, hi float64) int {
	return int(lo * math.Pow(hi/lo, rng.Float64()))
}
