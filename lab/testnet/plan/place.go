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

// load is what hosts ask of their machine, each as a share of all the shared machines'.
type load [4]float64

const (
	work     = iota
	lines    // a drill fills them all at once, and an uplink that it overfills spoils the measuring
	gateways // these two cannot be avoided, and their work is mostly chat, which is never shed
	inboxes
)

// unevenness is how much adding more to a load grows the weighted sum of its squares.
func (l load) unevenness(more load) (growth float64) {
	for i, weight := range (load{work: 1, lines: 0.3, gateways: 0.02, inboxes: 0.02}) {
		growth += weight * (2*l[i] + more[i]) * more[i]
	}
	return growth
}

func (l *load) add(more load) {
	for i := range l {
		l[i] += more[i]
	}
}

// place deals the hosts out, dearest first, each to the machine where it leaves the loads most even for each core.
// Hosts behind one trunk stay together, since they emulate it in
// shared memory. Where there is room, the authorities get one of the last machines each, or else share
// the last eighth, since a busy one would spoil their measurements. Relays that stand alone get the first ones.
func (p *Plan) place() ([]int, error) {
	placement, costs := make([]int, len(p.Hosts)), p.Costs()
	first, end := 0, p.Machines // of the machines that are shared
	authorities := p.OfKind(scenario.Authority)
	if p.Machines >= 4*len(authorities) {
		end -= len(authorities)
	} else {
		end -= p.Machines / 8
	}
	type group struct {
		hosts []int
		load
	}
	var groups []*group
	var all load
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
			g, asked := byTrunk[trunk.Name], p.loadOf(host, costs[host])
			g.hosts = append(g.hosts, host)
			g.add(asked)
			all.add(asked)
		}
	}
	if first >= end {
		return nil, fmt.Errorf("%d relays would each get a machine, which leaves none of %d for the other hosts", first, end)
	}
	slices.SortStableFunc(groups, func(a, b *group) int { return cmp.Compare(b.load[work], a.load[work]) })
	loads := make([]load, end)
	for _, g := range groups {
		for i := range all {
			g.load[i] /= cmp.Or(all[i], 1)
		}
		best, least := first, math.Inf(1)
		for machine := first; machine < end; machine++ {
			if growth := loads[machine].unevenness(g.load) / p.cores(machine); growth < least {
				best, least = machine, growth
			}
		}
		loads[best].add(g.load)
		for _, host := range g.hosts {
			placement[host] = best
		}
	}
	return placement, nil
}

func (p *Plan) loadOf(host int, cost float64) load {
	switch h := p.Hosts[host]; {
	case h.Kind == scenario.Client:
		return load{work: cost, gateways: 1}
	case h.Kind == scenario.Destination:
		return load{work: cost, inboxes: 1}
	case h.Kind == scenario.Relay && !p.Joins(host):
		return load{work: cost, lines: h.Mbit}
	}
	return load{work: cost}
}

// standsAlone counts an exit's rate twice, since each byte takes it about twice the work.
func (p *Plan) standsAlone(h scenario.Host) bool {
	return h.Kind == scenario.Relay && p.AloneMbit > 0 && (h.Mbit >= p.AloneMbit || h.Exit && 2*h.Mbit >= p.AloneMbit)
}

func (p *Plan) cores(machine int) float64 {
	if p.Cores == nil {
		return 1
	}
	return float64(p.Cores[machine])
}

// Costs estimates each host's share of the CPU time, with what its packets cost the switch and the machine's network.
// The figures are fitted to a run at the full size. See journal/full-size.md.
func (p *Plan) Costs() []float64 {
	type role struct {
		kind scenario.Kind
		exit bool
	}
	shares := map[role]float64{{scenario.Client, false}: 0.17, {scenario.Relay, false}: 0.43, {scenario.Relay, true}: 0.22, {scenario.Destination, false}: 0.18}
	// A slow relay has small batches.
	size := func(h scenario.Host) float64 { return h.Mbit + 20*math.Sqrt(math.Sqrt(h.Mbit)) }
	const joinersUse = 0.05 // a newcomer's weight grows slowly
	capacity := map[role]float64{}
	for _, h := range p.Hosts {
		capacity[role{h.Kind, h.Exit}] += size(h)
	}
	costs := make([]float64, len(p.Hosts))
	for i, h := range p.Hosts {
		r := role{h.Kind, h.Exit}
		costs[i] = shares[r] * size(h) / capacity[r]
		if p.Joins(i) {
			costs[i] *= joinersUse
		} else if h.Kind == scenario.Authority {
			costs[i] = 0.3 / float64(len(p.OfKind(h.Kind)))
		}
	}
	return costs
}

// Ports is how many ports the plan takes in all.
func (p *Plan) Ports() (n int) {
	for _, h := range p.Hosts {
		n += layout.Ports(h.Kind)
	}
	return n + p.switchPorts()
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
		port := firstPort + used[system]
		used[system] += layout.Ports(h.Kind)
		if firstPort <= p.switchPorts() || firstPort+used[system] > PortLimit {
			return nil, fmt.Errorf("the ports from %d to %d are too few for the nodes at %v", firstPort, PortLimit-1, addr)
		}
		if h.Kind == scenario.Client {
			port = 0
		} else if h.Kind == scenario.Destination && p.BundleTCP {
			addr = bundle.TCPAddr(p.Placement[i])
		}
		nodes[i] = layout.Node{Host: h, Addr: netip.AddrPortFrom(addr, uint16(port))}
	}
	return nodes, nil
}
