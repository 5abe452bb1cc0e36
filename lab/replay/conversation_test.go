package replay

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"lanternpost/internal/testkit/exact"
	"lanternpost/lab/scenario"
)

// conversations returns busy users of 2.4 Mbit/s and light ones, whose messages are as in the preset `chat`.
func conversations(seed uint64, busy, light int) *scenario.Scenario {
	const end = 15 * time.Second
	network := Small{Mbit: 100, OneWay: 25 * time.Millisecond, Seed: seed}
	s := network.With(Flow{Users: busy, Gap: 3600 * time.Microsecond, To: end}, Flow{Users: light, Gap: 115 * time.Millisecond, To: end})
	random := rand.New(rand.NewPCG(seed, 9))
	for i := range s.Sends {
		send := &s.Sends[i]
		send.Bytes = int(100 * math.Pow(scenario.SmallLimit/100.0, random.Float64()))
		if random.Float64() < 0.3 {
			send.Bytes, send.ReplyBytes = 100, send.Bytes
		}
	}
	return s
}

// The line is a few hundredths too narrow. That must not all fall on the busy users' downloads.
func TestBusyConversationsShareAFullExitBothWays(t *testing.T) {
	s := conversations(exact.Seed(t), 2, 40)
	s.Hosts[1].Mbit = 9.3 // the exit
	r := Play(t, Config{Scenario: s})
	within(t, "the p90", float64(r.Small.P90), 0, 5700)
}

func TestBusyConversationPassesANearMiddleThatItWouldFill(t *testing.T) {
	s := withFarMiddles(conversations(exact.Seed(t), 1, 10), "middle1", "middle2", "middle3")
	s.Hosts[2].Mbit = 1.8 // the near middle
	r := Play(t, Config{Scenario: s})
	within(t, "the p90", float64(r.Small.P90), 0, 650)
}
