package replay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost/lab/scenario"
)

// withFarMiddles moves some middles 60 ms away from all other hosts.
func withFarMiddles(s *scenario.Scenario, names ...string) *scenario.Scenario {
	s.Delays = append(s.Delays, scenario.Delay{From: "here", To: "far", OneWay: 60 * time.Millisecond},
		scenario.Delay{From: "far", To: "far", OneWay: 10 * time.Millisecond})
	for i, h := range s.Hosts {
		if slices.Contains(names, h.Name) {
			s.Hosts[i].Region = "far"
		}
	}
	return s
}

func TestChatSharesTheNearLegs(t *testing.T) {
	r := Play(t, Config{Scenario: withFarMiddles(Small{}.With(Chat(10, 30*time.Second)), "middle3")})
	var sent [4]float64
	total := 0.0
	for i := range sent {
		sent[i] = r.Link(fmt.Sprint("middle", i)).UpMbit
		total += sent[i]
	}
	for _, near := range sent[:3] {
		within(t, "a near middle's part", near/total, 0.2, 0.5)
	}
	within(t, "the far middle's part", sent[3]/total, 0, 0.03)
	within(t, "the p99 over distance", float64(r.Small.P99/r.Distance.P99), 1, 1.1)
}

func TestBusyConversationKeepsToTheNearLegs(t *testing.T) {
	busy := Flow{Bytes: 1000, Gap: 10 * time.Millisecond, To: 30 * time.Second}
	r := Play(t, Config{Scenario: withFarMiddles(Small{}.With(busy), "middle2", "middle3")})
	within(t, "the p90 beyond distance", float64(r.Small.P90-r.Distance.P90), 0, 50)
}

func TestBusyConversationGoesAheadOfTransfers(t *testing.T) {
	const end = 10 * time.Second
	busy := Flow{Bytes: 1000, Gap: 5 * time.Millisecond, To: end}
	r := Play(t, Config{Scenario: Small{}.With(busy, Uploads(20, 20, end)), Drain: 2 * time.Second})
	within(t, "the p90 beyond distance", float64(r.Small.P90-r.Distance.P90), 0, 250)
}

func TestBusyConversationsThatFillAnExitLetNewcomersIn(t *testing.T) {
	const end = 8 * time.Second
	busy := Flow{Users: 8, Bytes: 1000, Gap: 5 * time.Millisecond, To: end}
	s := Small{Mbit: 100}.With(busy, Flow{Users: 10, Bytes: 300, From: 4 * time.Second, Cold: true})
	s.Hosts[1].Mbit = 14 // the exit
	r := Play(t, Config{Scenario: s, Drain: time.Second})
	within(t, "a newcomer's longest wait", float64(r.ColdFirst.Max), 0, 1500)
}

// Transfers that start together leave a queue in the exit's inbound line.
func TestChatMeetsLittleQueueAtAFullExit(t *testing.T) {
	const end = 30 * time.Second
	s := Small{Mbit: 100, OneWay: 30 * time.Millisecond}.With(Chat(20, end), Uploads(40, 8, end))
	s.Hosts[1].Mbit = 10 // the exit
	r := Play(t, Config{Scenario: s})
	within(t, "the p90 beyond distance", float64(r.Small.P90-r.Distance.P90), 0, 70)
}

func TestALoneFirstFlightTakesEveryLeg(t *testing.T) {
	warm := Flow{Bytes: 100, From: time.Second}
	cold := Flow{Users: 1, Bytes: 4000, From: 10 * time.Second, Cold: true}
	f := Play(t, Config{Scenario: Small{}.With(warm, cold)}).Between(cold.From, cold.From+time.Second)
	for _, name := range []string{"middle0", "middle1", "middle2", "middle3"} {
		within(t, "a middle's bytes", float64(f.Link(name).Up.Bytes), 4000, 8000)
	}
}

func TestACrowdsFirstFlightsTakeTheNearestMiddleAlone(t *testing.T) {
	const users, lineBytes, copies = 100, 100e6 / 8, 32<<10 + 100e6/8/50
	warm := Flow{Bytes: 100, From: time.Second} // so that the relays' links are open
	cold := Flow{Users: users, Bytes: 4000, From: 10 * time.Second, Cold: true}
	far := []string{"middle0", "middle2", "middle3"}
	r := Play(t, Config{Scenario: withFarMiddles(Small{Mbit: lineBytes * 8 / 1e6}.With(warm, cold), far...)})
	f := r.Between(cold.From, cold.From+time.Second)
	within(t, "the near middle's bytes", float64(f.Link("middle1").Up.Bytes), users*4000, users*8000)
	for _, name := range far {
		within(t, "a far middle's bytes", float64(f.Link(name).Up.Bytes), 0, users*1500+copies/3)
	}
}

// A message and its receipt take five packets from relays.
func TestAcknowledgementsRideWithChat(t *testing.T) {
	r := Play(t, Config{Scenario: Small{}.With(Flow{Bytes: 300, Gap: 100 * time.Millisecond, To: 10 * time.Minute})})
	within(t, "the relays' packets for a message", r.PacketsPerMessage, 5, 8.6)
}

func TestLossyLineIsRepairedWithoutWaitingForARide(t *testing.T) {
	r := Play(t, Config{Scenario: Small{}.With(Chat(5, 2*time.Minute)), Changes: []string{"client0 loss=8"}})
	within(t, "the p90 beyond distance", float64(r.Small.P90-r.Distance.P90), 0, 100)
}

// The exit holds its acknowledgement for the receipt, which must not pass for a late path and have every leg pinged.
func TestAFarInboxCostsNoPings(t *testing.T) {
	t.Parallel()
	packets := func(oneWay time.Duration) float64 {
		const end = 2 * time.Minute
		s := Small{OneWay: oneWay}.With(Flow{Users: 2, Bytes: 300, Gap: 4 * time.Second, To: end})
		return PlayMessages(t, Config{Scenario: s}).Between(20*time.Second, end).PacketsPerMessage
	}
	near, far := packets(30*time.Millisecond), packets(70*time.Millisecond)
	t.Logf("%.1f packets a message near, and %.1f far", near, far)
	within(t, "a far message's packets over a near one's", far/near, 1, 1.5) // fewer of its links' reports get a ride
}
