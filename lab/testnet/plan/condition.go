package plan

import (
	"math"
	"slices"
	"time"

	"lanternpost/lab/netem"
	"lanternpost/lab/scenario"
)

// Condition is the state that faults have left a host in.
type Condition struct {
	Down, Paused bool
	Link         netem.Settings
}

// Healthy returns a host's condition before any fault.
func (p *Plan) Healthy(host int) Condition {
	trunk, _ := p.TrunkOf(host)
	h := p.Hosts[host]
	return Condition{Link: netem.Settings{Mbit: h.Mbit, LossPercent: h.LossPercent, TrunkMbit: trunk.Mbit}}
}

// Mbit is the rate at which a host in this condition can exchange packets.
func (c Condition) Mbit() float64 {
	if c.Down || c.Paused || c.Link.CutIn || c.Link.CutOut {
		return 0
	}
	return c.Link.Mbit
}

// After returns the condition that follows a fault.
func (c Condition) After(f scenario.Fault) Condition {
	switch f.Action {
	case scenario.Kill:
		c.Down, c.Paused = true, false
	case scenario.Restart, scenario.Restore, scenario.Wipe, scenario.Join:
		c.Down, c.Paused = false, false
	case scenario.Pause, scenario.Resume:
		c.Paused = f.Action == scenario.Pause && !c.Down
	case scenario.Cut, scenario.Heal:
		c.Link.CutIn, c.Link.CutOut = f.Action == scenario.Cut, f.Action == scenario.Cut
	case scenario.CutIn:
		c.Link.CutIn = true
	case scenario.CutOut:
		c.Link.CutOut = true
	case scenario.Cap:
		c.Link.Mbit = f.Value
	case scenario.Narrow:
		c.Link.TrunkMbit = f.Value
		if f.Value == scenario.MaxMbit {
			c.Link.TrunkMbit = 0
		}
	case scenario.Loss:
		c.Link.LossPercent = f.Value
	case scenario.Reorder:
		c.Link.ReorderPercent = f.Value
	}
	return c
}

// Suffers reports whether the plan has any of the actions befall a host.
func (p *Plan) Suffers(host int, actions ...scenario.Action) bool {
	return slices.ContainsFunc(p.Faults, func(f scenario.Fault) bool { return f.Host == host && slices.Contains(actions, f.Action) })
}

// LosesDisk reports whether a host ever comes back with an old or empty disk.
func (p *Plan) LosesDisk(host int) bool { return p.Suffers(host, scenario.Restore, scenario.Wipe) }

const (
	// FaultLead is how long before a fault a message may be due and still count as meeting it.
	FaultLead = time.Second
	// recovery is how long after a fault's end a host still counts as troubled.
	recovery = 5 * time.Second
)

type span struct{ from, to time.Duration }

// Troubles says when each host is under a fault, or has just been.
type Troubles map[int][]span

// Anyone stands in Troubles for all hosts but the authorities, which carry no messages.
const Anyone = -1

// Troubles works out the plan's troubles. The first peer also has those of the others.
func (p *Plan) Troubles() Troubles {
	troubles, conditions, ailing := Troubles{}, map[int]Condition{}, map[int]bool{}
	extend := func(who int, at time.Duration, lasting bool) {
		spans := troubles[who]
		if len(spans) == 0 || spans[len(spans)-1].to < at {
			spans = append(spans, span{from: at})
		}
		spans[len(spans)-1].to = at + recovery
		if lasting {
			spans[len(spans)-1].to = math.MaxInt64
		}
		troubles[who] = spans
	}
	peers := p.Peers()
	for _, f := range p.FaultsByHost() {
		if p.Hosts[f.Host].Kind == scenario.Authority || f.Action == scenario.Join {
			continue
		}
		c, known := conditions[f.Host]
		if !known {
			c = p.Healthy(f.Host)
		}
		conditions[f.Host] = c.After(f)
		ailing[f.Host] = true
		if conditions[f.Host] == p.Healthy(f.Host) {
			delete(ailing, f.Host)
		}
		extend(f.Host, f.At, ailing[f.Host])
		if slices.Contains(peers, f.Host) {
			extend(peers[0], f.At, slices.ContainsFunc(peers, func(peer int) bool { return ailing[peer] }))
		}
		extend(Anyone, f.At, len(ailing) > 0)
	}
	return troubles
}

// Touch reports whether any of the hosts is troubled in the second that follows at.
func (t Troubles) Touch(at time.Duration, hosts ...int) bool {
	return t.Between(at, at+FaultLead, hosts...)
}

// Between reports whether any of the hosts is troubled at some time between two others.
func (t Troubles) Between(from, to time.Duration, hosts ...int) bool {
	return slices.ContainsFunc(hosts, func(host int) bool {
		return slices.ContainsFunc(t[host], func(s span) bool { return s.from <= to && from <= s.to })
	})
}

// Capacities is what the faults leave of each host's link, in Mbit/s, by host and then by second
// from time zero to the end of the drain. Hosts behind a trunk share its rate in proportion.
func (p *Plan) Capacities() [][]float64 {
	conditions, capacities := make([]Condition, len(p.Hosts)), make([][]float64, len(p.Hosts))
	for host := range conditions {
		conditions[host] = p.Healthy(host)
		conditions[host].Down = p.Joins(host)
	}
	faults := p.FaultsByHost()
	for at := time.Duration(0); at <= p.Length()+time.Duration(p.Drain); at += time.Second {
		for ; len(faults) > 0 && faults[0].At <= at; faults = faults[1:] {
			conditions[faults[0].Host] = conditions[faults[0].Host].After(faults[0])
		}
		for host, c := range conditions {
			capacities[host] = append(capacities[host], c.Mbit())
		}
		behind := map[string]float64{}
		for _, t := range p.Trunks {
			behind[t.Name] += conditions[t.Host].Mbit()
		}
		for _, t := range p.Trunks {
			if limit := conditions[t.Host].Link.TrunkMbit; limit > 0 && limit < behind[t.Name] {
				capacities[t.Host][at/time.Second] *= limit / behind[t.Name]
			}
		}
	}
	return capacities
}
