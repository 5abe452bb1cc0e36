package plan

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/config"
	_ "lanternpost/internal/testkit/seeded"
	"lanternpost/lab/scenario"
	"lanternpost/lab/scenario/generate"
	"lanternpost/lab/testnet/layout"
)

func crowdPlan(t rapid.TB, crowd generate.Params, machines int) *Plan {
	s, err := generate.Network(crowd)
	if err != nil {
		t.Fatal(err)
	}
	p, err := New(s, Settings{Seed: crowd.Seed, Epoch: config.Duration(time.Minute), Crowd: &crowd, Machines: machines})
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestFullSizePlanSurvivesWritingAndFitsItsMachines(t *testing.T) {
	p := crowdPlan(t, generate.Params{Seed: 3, Relays: 6000, Users: 400_000, Clients: 250, Destinations: 40, Authorities: 7, Load: 0.25, Duration: time.Minute}, MaxMachines)
	p.AddOutage(30*time.Second, 10*time.Second, 0.1)
	dir := t.TempDir()
	if err := p.Write(dir); err != nil {
		t.Fatal(err)
	}
	read, err := Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	client := p.OfKind(scenario.Client)[17]
	if read.Fingerprint() != p.Fingerprint() || !reflect.DeepEqual(read.Traffic(client), p.Traffic(client)) {
		t.Error("another machine would play another plan")
	}

	var machines []netip.Addr
	for i := range MaxMachines {
		machines = append(machines, netip.AddrFrom4([4]byte{192, 0, byte(i / 4), byte(i % 2)})) // some share an address
	}
	nodes, err := p.Nodes(machines, 10000)
	if err != nil {
		t.Fatal(err)
	}
	taken := map[netip.AddrPort]bool{}
	for _, n := range nodes {
		for port := range uint16(layout.Ports(n.Kind)) {
			if addr := n.Port(port); taken[addr] || addr.Port() >= PortLimit {
				t.Fatalf("%s has %v", n.Name, addr)
			}
			taken[n.Port(port)] = true
		}
	}
	cut := map[int]bool{}
	for _, f := range p.Faults {
		if f.Action == scenario.Cut {
			cut[p.Placement[f.Host]] = true
		}
	}
	if len(cut) != MaxMachines/10 {
		t.Errorf("the outage cuts off %d machines", len(cut))
	}
}

func TestMachinesGetEvenWorkAndEvenLines(t *testing.T) {
	const shared = 193
	p := crowdPlan(t, generate.Params{Seed: 3, Relays: 6000, MedianMbit: 20, Clients: 386, Destinations: 386, Authorities: 7, Load: 0.25, Duration: time.Minute}, shared+7)
	work, lines := make([]float64, p.Machines), make([]float64, p.Machines)
	for host, cost := range p.costs() {
		if work[p.Placement[host]] += cost; p.Hosts[host].Kind == scenario.Relay {
			lines[p.Placement[host]] += p.Hosts[host].Mbit
		}
	}
	for name, loads := range map[string][]float64{"work": work[:shared], "lines": lines[:shared]} {
		if least, most := slices.Min(loads), slices.Max(loads); most > 1.1*least {
			t.Errorf("a machine's %s: from %g to %g", name, least, most)
		}
	}
}

func TestEveryStormBlowsOver(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := crowdPlan(t, generate.Params{Seed: rapid.Uint64().Draw(t, "seed"), Relays: 12, Load: 0.1, Duration: time.Minute}, 1)
		if err := p.AddStorm(Storm{Count: 60, Kinds: []scenario.Kind{scenario.Relay, scenario.Client, scenario.Destination, scenario.Authority}}); err != nil {
			t.Fatal(err)
		}
		troubles := p.Troubles()
		for host, h := range p.Hosts {
			c := p.Healthy(host)
			for _, f := range p.Faults {
				if f.Host == host {
					c = c.After(f)
					noticed := troubles.Touch(f.At, host) && troubles.Touch(f.At, Anyone)
					if f.At > p.Length() || h.Kind != scenario.Authority && !noticed {
						t.Fatalf("%+v is late or unnoticed", f)
					}
				}
			}
			if c != p.Healthy(host) || h.Kind == scenario.Destination && p.LosesDisk(host) {
				t.Fatalf("%s ends as %+v", h.Name, c)
			}
		}
		if len(p.Faults) < 60 || troubles.Touch(p.Length()+recovery+time.Second, Anyone) {
			t.Fatalf("%d faults, and troubles %v", len(p.Faults), troubles[Anyone])
		}
	})
}
