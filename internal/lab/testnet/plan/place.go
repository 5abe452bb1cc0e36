package plan

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"lanternpost/internal/lab/scenario"
	"lanternpost/internal/lab/testnet/layout"
)

// PortLimit is above every port that a node listens on, which keeps them clear of
// the ports that systems hand out at random.
const PortLimit = 16384

// place deals the hosts out, dearest first, each to the machine that it leaves with the
// least work for each core. Where there is room, the authorities get the last machines
// to themselves, since a busy one would spoil their measurements.
func (p *Plan) place() []int {
	costs := p.costs()
	order := make([]int, len(costs))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(costs[b], costs[a]) })
	placement, work := make([]int, len(costs)), make([]float64, p.Machines)
	if authorities := p.OfKind(scenario.Authority); p.Machines >= 4*len(authorities) {
		work = work[:p.Machines-len(authorities)]
		for i, host := range authorities {
			placement[host] = len(work) + i
		}
		order = slices.DeleteFunc(order, func(host int) bool { return slices.Contains(authorities, host) })
	}
	for _, host := range order {
		best := 0
		for machine := range work {
			if (work[machine]+costs[host])*p.cores(best) < (work[best]+costs[host])*p.cores(machine) {
				best = machine
			}
		}
		placement[host] = best
		work[best] += costs[host]
	}
	return placement
}

func (p *Plan) cores(machine int) float64 {
	if p.Cores == nil {
		return 1
	}
	return float64(p.Cores[machine])
}

// costs estimates each host's share of the CPU time. A payload byte passes one
// client, three relays and one inbox, and an idle process is not free.
func (p *Plan) costs() []float64 {
	shareOfKind := map[scenario.Kind]float64{scenario.Client: 1, scenario.Relay: 3, scenario.Destination: 1.2}
	const idleShare = 1.0
	capacity := map[scenario.Kind]float64{}
	for _, h := range p.Hosts {
		capacity[h.Kind] += h.Mbit
	}
	costs := make([]float64, len(p.Hosts))
	for i, h := range p.Hosts {
		costs[i] = shareOfKind[h.Kind]*h.Mbit/capacity[h.Kind] + idleShare/float64(len(p.Hosts))
		if h.Kind == scenario.Authority {
			costs[i] = 2 / float64(len(p.OfKind(h.Kind)))
		}
	}
	return costs
}

// Ports is how many ports the plan takes in all.
func (p *Plan) Ports() (n int) {
	for _, h := range p.Hosts {
		n += layout.Ports(h.Kind)
	}
	return n
}

// Nodes gives each host its address, from the machines' addresses. Machines may share one.
func (p *Plan) Nodes(machines []netip.Addr, firstPort int) ([]layout.Node, error) {
	if len(machines) != p.Machines {
		return nil, fmt.Errorf("the plan is for %d machines, but the host list has %d", p.Machines, len(machines))
	}
	nodes, used := make([]layout.Node, len(p.Hosts)), map[netip.Addr]int{}
	for i, h := range p.Hosts {
		addr := machines[p.Placement[i]]
		port := firstPort + used[addr]
		if used[addr] += layout.Ports(h.Kind); firstPort < 1 || firstPort+used[addr] > PortLimit {
			return nil, fmt.Errorf("the ports from %d to %d are too few for the nodes at %v", firstPort, PortLimit-1, addr)
		}
		if h.Kind == scenario.Client {
			port = 0
		}
		nodes[i] = layout.Node{Host: h, Addr: netip.AddrPortFrom(addr, uint16(port))}
	}
	return nodes, nil
}
