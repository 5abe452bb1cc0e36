package testnet

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"lanternpost/internal/base/config"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/plan"
)

func TestLargerMachinesGetMoreWorkAndAuthoritiesTheirOwn(t *testing.T) {
	var machines Machines
	for _, bad := range []string{"", "0", "2x", "x2", "3x-1", "4,,4", "600x2,401x4", "99999999999999999999"} {
		if machines.UnmarshalText([]byte(bad)) == nil {
			t.Errorf("%q was read as %d machines", bad, len(machines))
		}
	}
	if err := machines.UnmarshalText([]byte("20x2, 5X8,4x4")); err != nil {
		t.Fatal(err)
	}
	p, err := Recipe{Scenario: "peak", Relays: 1000, Epoch: config.Duration(1e9), ProbeRate: 400e6}.Plan(machines, 0)
	if err != nil {
		t.Fatal(err)
	}
	var small, large float64
	for host, h := range p.Hosts {
		machine := p.Placement[host]
		if isAuthority := h.Kind == scenario.Authority; isAuthority != (machine >= 25) || isAuthority && h.Mbit != 400 {
			t.Fatalf("%+v is on machine %d", h, machine)
		}
		if machine < 20 {
			small++
		} else {
			large++
		}
	}
	if large/5 < 2*small/20 {
		t.Errorf("20 small machines have %v hosts, and 5 of four times their size have %v", small, large)
	}
}

func TestFastRelaysArePlacedAloneAndTrunksTogether(t *testing.T) {
	recipe := Recipe{Scenario: "narrow", Relays: 200, Epoch: config.Duration(1e9)}
	if _, err := recipe.Plan(Machines{1, 1}, 100e6); err == nil {
		t.Error("two machines had room for the fast relays")
	}
	p, err := recipe.Plan(slices.Repeat(Machines{4}, 30), 100e6)
	if err != nil {
		t.Fatal(err) // which it is if a trunk spans machines
	}
	hosts := map[int]int{}
	for _, machine := range p.Placement {
		hosts[machine]++
	}
	for _, host := range p.OfKind(scenario.Relay) {
		_, shares := p.TrunkOf(host)
		if h := p.Hosts[host]; (h.Mbit >= 100 || h.Exit && h.Mbit >= 50) && !shares && hosts[p.Placement[host]] != 1 {
			t.Errorf("%s has neighbours", h.Name)
		}
	}
}

func TestEventsWaitForTheSteadyStart(t *testing.T) {
	r := Recipe{Scenario: "peak", Epoch: seconds(60), Duration: seconds(100), Steady: seconds(60), Join: 1, Outage: seconds(5)}
	p, err := r.Plan(slices.Repeat(Machines{1}, 20), 0)
	if err != nil {
		t.Fatal(err)
	}
	want := map[scenario.Action]int{scenario.Join: 70, scenario.Pause: 80, scenario.Cut: 80, scenario.Kill: 80, scenario.Resume: 85, scenario.Heal: 85}
	for _, f := range p.Faults {
		if config.Duration(f.At) != seconds(want[f.Action]) {
			t.Errorf("%s at %v", f.Action, f.At)
		}
	}
}

func TestEventsComeAtTheTimesGivenInAnyOrder(t *testing.T) {
	r := Recipe{
		Scenario: "peak", Epoch: seconds(60), Duration: seconds(100), Authorities: 7,
		Outage: seconds(5), OutageAt: seconds(20), OutageCuts: new(0.25), Join: 1, JoinAt: seconds(60), Surge: 0.2, Stairs: 2, SurgeAt: seconds(80),
	}
	p, err := r.Plan(slices.Repeat(Machines{1}, 8), 0)
	if err != nil {
		t.Fatal(err)
	}
	if got, want := fmt.Sprint(p.Phases), "[{steady 0s} {outage 19s} {recovery 25s} {recovered 35s} {joins 1m0s} {stair 1 1m20s} {stair 2 1m30s}]"; got != want {
		t.Errorf("got %s", got)
	}
	cut, want := map[int]bool{}, map[scenario.Action]int{scenario.Join: 60, scenario.Pause: 20, scenario.Cut: 20, scenario.Kill: 20, scenario.Resume: 25, scenario.Heal: 25}
	for _, f := range p.Faults {
		if config.Duration(f.At) != seconds(want[f.Action]) {
			t.Errorf("%s at %v", f.Action, f.At)
		}
		if f.Action == scenario.Cut {
			cut[p.Placement[f.Host]] = true
		}
	}
	for host, h := range p.Hosts {
		if (h.Kind == scenario.Authority) != (p.Placement[host] == 7) || len(cut) != 2 {
			t.Fatalf("%s is on machine %d, and the outage cuts off %v", h.Name, p.Placement[host], cut)
		}
	}
	for _, spoil := range []func(*Recipe){
		func(r *Recipe) { r.OutageAt = r.Duration }, func(r *Recipe) { r.Outage = 0 }, func(r *Recipe) { r.OutageCuts = new(2.0) },
		func(r *Recipe) { r.JoinAt = r.Duration }, func(r *Recipe) { r.Join = 0 }, func(r *Recipe) { r.SurgeAt = -1 },
	} {
		spoilt := r
		spoil(&spoilt)
		if _, err := spoilt.Plan(Machines{1}, 0); err == nil {
			t.Errorf("%+v was planned", spoilt)
		}
	}
}

func TestPhasesFollowTheEvents(t *testing.T) {
	r := Recipe{
		Scenario: "peak", Epoch: seconds(60), Duration: seconds(100), Steady: seconds(60),
		ChatFirst: seconds(20), ChatLoad: 0.01, Join: 1, Outage: seconds(5), Surge: 0.1,
	}
	p, err := r.Plan(slices.Repeat(Machines{1}, 20), 0)
	if err != nil {
		t.Fatal(err)
	}
	// The surge begins before the recovery is over.
	if got, want := fmt.Sprint(p.Phases), "[{chat only 0s} {steady 20s} {joins 1m10s} {outage 1m19s} {recovery 1m25s} {surge 1m30s}]"; got != want {
		t.Errorf("got %s", got)
	}
	var chat float64
	for _, client := range p.OfKind(scenario.Client) {
		for _, stream := range p.Traffic(client) {
			for _, m := range stream.Messages {
				if p.PhaseAt(m.At) > 0 {
					break
				}
				if !m.Small {
					t.Fatalf("an attachment is due at %v", m.At)
				}
				chat += float64(m.Payload)
			}
		}
	}
	if load := chat * 8 / 1e6 / 20 / p.BottleneckMbit(); load < 0.0095 || load > 0.0105 {
		t.Errorf("the first phase has load %.4f", load)
	}
}

func replicatedPlan(t *testing.T, machines int, alone config.Rate, cuts float64) *plan.Plan {
	t.Helper()
	r := Recipe{Scenario: "peak", Epoch: seconds(60), Duration: seconds(20), Users: 300, Peers: 6, Outage: seconds(5), OutageCuts: &cuts}
	p, err := r.Plan(slices.Repeat(Machines{1}, machines), alone)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestServicesStandAloneWithPeersAndAreNeverCutOff(t *testing.T) {
	p := replicatedPlan(t, 20, 1e12, 1)
	for _, service := range p.OfKind(scenario.Service) {
		for host, machine := range p.Placement {
			if host != service && machine == p.Placement[service] {
				t.Fatalf("%s shares a machine with %s", p.Hosts[service].Name, p.Hosts[host].Name)
			}
		}
		if slices.ContainsFunc(p.Faults, func(f scenario.Fault) bool { return f.Host == service }) {
			t.Errorf("the outage strikes %s", p.Hosts[service].Name)
		}
	}
}

func TestAnOutageMayCutOffNoMachine(t *testing.T) {
	if slices.ContainsFunc(replicatedPlan(t, 20, 0, 0).Faults, func(f scenario.Fault) bool { return f.Action == scenario.Cut }) {
		t.Error("a machine is cut off")
	}
}

func TestNoPeerHearsSourcesOnAnothersPortForPeers(t *testing.T) {
	var addresses []netip.Addr
	for machines := 1; machines <= 8; machines++ {
		addresses = append(addresses, netip.AddrFrom4([4]byte{10, 0, 0, byte(machines)}))
		p := replicatedPlan(t, machines, 0, 0)
		nodes, err := p.Nodes(addresses, 2000)
		if err != nil {
			t.Fatal(err)
		}
		for _, a := range p.Peers() {
			for _, b := range p.Peers() {
				if nodes[a].Addr.Port() == nodes[b].Port(2).Port() {
					t.Errorf("on %d machines, peers are at %v and %v", machines, nodes[a].Addr, nodes[b].Addr)
				}
			}
		}
	}
}
