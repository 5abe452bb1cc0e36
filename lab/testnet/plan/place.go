package plan

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"lanternpost/lab/netem/bundle"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/layout"
)

// PortLimit is above every port that a node listens on, which keeps them clear of
// the ports that systems hand out at random.
const PortLimit = 16384

// place deals the hosts out, dearest first, each to the machine where it leaves both the work and the relays'
// lines most even for each core. A drill fills every line at once, and an uplink that it overfills spoils the measuring.
// Hosts behind one trunk stay together, since they emulate it in
// shared memory. Where there is room, the authorities get one of the last machines each, or else share
// the last eighth, since a busy one would spoil their measurements. Hosts that stand alone get the first ones.
func (p *Plan) place() ([]int, error) {
	placement, costs := make([]int, len(p.Hosts)), p.costs()
	first, end := 0, p.Machines // of the machines that are shared
	authorities := p.OfKind(scenario.Authority)
	if p.Machines >= 4*len(authorities) {
		end -= len(authorities)
	} else {
		end -= p.Machines / 8
	}
	type group struct {
		hosts       []int
		cost, lines float64
	}
	var groups []*group
	var allCosts, allLines float64
	byTrunk := map[string]*group{}
	for host, h := range p.Hosts {
		trunk, shares := p.TrunkOf(host)
		switch {
		case !shares && h.Kind == scenario.Authority && end < p.Machines:
			placement[host] = end + slices.Index(authorities, host)%(p.Machines-end)
		case !shares && !p.Joins(host) && p.standsAlone(h):
			placement[host] = first
			first++
		default:
			if !shares || byTrunk[trunk.Name] == nil {
				byTrunk[trunk.Name] = &group{}
				groups = append(groups, byTrunk[trunk.Name])
			}
			g := byTrunk[trunk.Name]
			g.hosts, g.cost = append(g.hosts, host), g.cost+costs[host]
			allCosts += costs[host]
			if h.Kind == scenario.Relay && !p.Joins(host) {
				g.lines, allLines = g.lines+h.Mbit, allLines+h.Mbit
			}
		}
	}
	if first >= end {
		return nil, fmt.Errorf("%d hosts would each get a machine, which leaves none of %d for the other hosts", first, end)
	}
	slices.SortStableFunc(groups, func(a, b *group) int { return cmp.Compare(b.cost, a.cost) })
	work, lines := make([]float64, end), make([]float64, end)
	for _, g := range groups {
		cost, line := g.cost/allCosts, g.lines/max(allLines, 1)
		best, least := first, math.Inf(1)
		for machine := first; machine < end; machine++ {
			// This is how much the sum of the loads' squares would grow.
			if growth := ((2*work[machine]+cost)*cost + (2*lines[machine]+line)*line) / p.cores(machine); growth < least {
				best, least = machine, growth
			}
		}
		work[best], lines[best] = work[best]+cost, lines[best]+line
		for _, host := range g.hosts {
			placement[host] = best
		}
	}
	return placement, nil
}

// standsAlone counts an exit's rate twice, since each byte takes it about twice the work. If any host may stand alone, the peers and their service do.
func (p *Plan) standsAlone(h scenario.Host) bool {
	return p.AloneMbit > 0 && (h.Zone != "" || h.Kind == scenario.Service || h.Kind == scenario.Relay && (h.Mbit >= p.AloneMbit || h.Exit && 2*h.Mbit >= p.AloneMbit))
}

func (p *Plan) cores(machine int) float64 {
	if p.Cores == nil {
		return 1
	}
	return float64(p.Cores[machine])
}

// costs estimates each host's share of the work. A payload byte passes one client, two
// relays, one exit and one inbox. An idle process is not free, and a busy one has larger batches.
func (p *Plan) costs() []float64 {
	type role struct {
		kind scenario.Kind
		exit bool
	}
	shares := map[role]float64{{scenario.Client, false}: 1.25, {scenario.Relay, false}: 1.9, {scenario.Relay, true}: 1.5, {scenario.Destination, false}: 1.5, {scenario.Service, false}: 0.1}
	size := func(h scenario.Host) float64 { return math.Pow(h.Mbit, 0.8) }
	const idleShare, joinersUse = 0.3, 0.2 // a newcomer's weight grows slowly
	capacity := map[role]float64{}
	for _, h := range p.Hosts {
		capacity[role{h.Kind, h.Exit}] += size(h)
	}
	costs := make([]float64, len(p.Hosts))
	for i, h := range p.Hosts {
		r := role{h.Kind, h.Exit}
		busy := shares[r] * size(h) / capacity[r]
		if p.Joins(i) {
			busy *= joinersUse
		}
		costs[i] = busy + idleShare/float64(len(p.Hosts))
		if h.Kind == scenario.Authority {
			costs[i] = 2 / float64(len(p.OfKind(h.Kind)))
		}
	}
	return costs
}

// Ports is the most ports that the plan takes in all.
func (p *Plan) Ports() (n int) {
	for _, h := range p.Hosts {
		n += layout.Ports(h.Kind) + portStep(h) - 1
	}
	return n + p.switchPorts()
}

// portStep divides a host's first port. A peer takes the others to hear sources on the same port as
// itself, so none may have that port for its peers, even on another machine.
func portStep(h scenario.Host) int {
	if h.Zone == "" {
		return 1
	}
	return layout.Ports(h.Kind)
}

// switchPorts is how many of a machine's first ports its switch takes.
func (p *Plan) switchPorts() int {
	if p.Bundles {
		return bundle.Ports
	}
	return 0
}

// Nodes gives each host its address, from the machines' addresses. Without bundles, machines may share one.
func (p *Plan) Nodes(machines []netip.Addr, firstPort int) ([]layout.Node, error) {
	if len(machines) != p.Machines {
		return nil, fmt.Errorf("the plan is for %d machines, but the host list has %d", p.Machines, len(machines))
	}
	if p.Bundles && len(slices.Compact(slices.SortedFunc(slices.Values(machines), netip.Addr.Compare))) < len(machines) {
		return nil, errors.New("with bundles, each machine needs an address of its own")
	}
	if p.Bundles && slices.ContainsFunc(machines, bundle.TCPAddresses.Contains) {
		return nil, fmt.Errorf("with bundles, no machine's address may be in %v", bundle.TCPAddresses)
	}
	firstPort += p.switchPorts()
	nodes, used := make([]layout.Node, len(p.Hosts)), map[netip.Addr]int{}
	for i, h := range p.Hosts {
		addr := machines[p.Placement[i]]
		system := addr
		if addr.IsLoopback() { // all of them share the ports that nodes bind on 127.0.0.1
			system = netip.Addr{}
		}
		step := portStep(h)
		port := (firstPort + used[system] + step - 1) / step * step
		used[system] = port + layout.Ports(h.Kind) - firstPort
		if firstPort <= p.switchPorts() || firstPort+used[system] > PortLimit {
			return nil, fmt.Errorf("the ports from %d to %d are too few for the nodes at %v", firstPort, PortLimit-1, addr)
		}
		if h.Kind == scenario.Client || h.Kind == scenario.Service {
			port = 0
		} else if h.Kind == scenario.Destination && p.BundleTCP {
			addr = bundle.TCPAddr(p.Placement[i])
		}
		nodes[i] = layout.Node{Host: h, Addr: netip.AddrPortFrom(addr, uint16(port)), Machine: machines[p.Placement[i]]}
	}
	return nodes, nil
}
