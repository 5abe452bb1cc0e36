package plan

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"lanternpost/internal/scenario"
	"lanternpost/internal/testnet/layout"
)

// PortLimit is above every port that a node listens on, which keeps them clear of
// the ports that systems hand out at random.
const PortLimit = 16384

// place deals the hosts out, dearest first, each to the machine with the least work so far.
func (p *Plan) place() []int {
	costs := p.costs()
	order := make([]int, len(costs))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(costs[b], costs[a]) })
	placement, work := make([]int, len(costs)), make([]float64, p.Machines)
	for _, host := range order {
		placement[host] = slices.Index(work, slices.Min(work))
		work[placement[host]] += costs[host]
	}
	return placement
}

// costs estimates each host's share of the CPU time. A payload byte passes one
// client, three relays and one inbox, and an idle process is not free.
func (p *Plan) costs() []float64 {
	shareOfKind := map[scenario.Kind]float64{scenario.Client: 2, scenario.Relay: 3, scenario.Destination: 1}
	const idleShare = 0.5
	capacity := map[scenario.Kind]float64{}
	for _, h := range p.Hosts {
		capacity[h.Kind] += h.Mbit
	}
	costs := make([]float64, len(p.Hosts))
	for i, h := range p.Hosts {
		costs[i] = shareOfKind[h.Kind]*h.Mbit/capacity[h.Kind] + idleShare/float64(len(p.Hosts))
		if h.Kind == scenario.Authority { // a busy machine would spoil its measurements
			costs[i] = 8 / float64(max(p.Machines, 4*len(p.OfKind(h.Kind))))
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
