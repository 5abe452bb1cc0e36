package replay

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"

	"lanternpost/lab/scenario"
)

// competitor is the kind of host that only TCP flows use.
const competitor scenario.Kind = "competitor"

// addCompetitors adds long TCP flows between each place and a far host. They start on the
// place's host itself, or for a trunk on a new host behind it.
func (c *change) addCompetitors(value string, s *scenario.Scenario) error {
	flows, err := parseCount(value)
	if err != nil {
		return err
	}
	addHost := func(region string) int {
		name := fmt.Sprintf("%s%d", competitor, len(s.OfKind(competitor)))
		s.Hosts = append(s.Hosts, scenario.Host{Name: name, Kind: competitor, Mbit: 10000, Region: region})
		return len(s.Hosts) - 1
	}
	var nearHosts, farHosts []int
	for _, p := range c.places {
		near := p.host
		if trunk, _ := s.TrunkOf(p.host); p.trunk {
			near = addHost(s.Hosts[p.host].Region)
			s.Trunks = append(s.Trunks, scenario.Trunk{Name: trunk.Name, Host: near, Buffer: trunk.Buffer})
		}
		nearHosts, farHosts = append(nearHosts, near), append(farHosts, addHost(s.Hosts[0].Region))
	}
	places := c.places
	c.settings = append(c.settings, func(w *world, p place) func() {
		ctx, cancel := context.WithCancel(w.ctx)
		i := slices.Index(places, p)
		near, far := w.hosts[nearHosts[i]], w.hosts[farHosts[i]]
		for range flows {
			if p.up {
				w.compete(ctx, near, far, &w.meter.tcpUp)
			}
			if p.down {
				w.compete(ctx, far, near, &w.meter.tcpDown)
			}
		}
		return cancel
	})
	return nil
}

// compete sends as fast as TCP allows until ctx ends, and counts what arrives.
func (w *world) compete(ctx context.Context, from, to *host, arrived *atomic.Int64) {
	const firstPort = 20000
	flowPort := firstPort + uint16(w.flows.Add(1)%10000)
	listener := to.machine.ListenTCP(flowPort)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	w.running.Go(func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		for buffer := make([]byte, 64<<10); err == nil; {
			var n int
			n, err = conn.Read(buffer)
			arrived.Add(int64(n))
		}
	})
	w.running.Go(func() {
		conn, err := from.machine.Dial(ctx, netip.AddrPortFrom(to.machine.Addr(), flowPort).String())
		if err != nil {
			return
		}
		_ = conn.SetLinger(0)
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		for buffer := make([]byte, 64<<10); err == nil; {
			_, err = conn.Write(buffer)
		}
	})
}
