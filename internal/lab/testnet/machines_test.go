package testnet

import (
	"testing"

	"lanternpost/internal/base/config"
	"lanternpost/internal/lab/scenario"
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
	p, err := Recipe{Scenario: "peak", Relays: 1000, Epoch: config.Duration(1e9), ProbeRate: 400e6}.Plan(machines)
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
