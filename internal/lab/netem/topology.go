package netem

import (
	"time"

	"lanternpost/internal/lab/scenario"
)

// Topology is the lines of a whole scenario, for an emulator that sees every packet.
// Hosts are named by their index. It is safe for concurrent use.
type Topology struct{ hosts []attachment }

// duplex is a line each way.
type duplex struct{ up, down *Line }

func newDuplex(mbit, lossPercent float64) *duplex {
	return &duplex{NewLine(mbit, lossPercent), NewLine(mbit, lossPercent)}
}

func (d *duplex) setRate(mbit float64) {
	d.up.SetRate(mbit)
	d.down.SetRate(mbit)
}

// attachment is how one host reaches the others.
type attachment struct {
	link    *duplex
	trunk   *duplex // or nil
	delayTo []time.Duration
}

// NewTopology returns the scenario's lines before any fault. Seed fixes their random losses.
func NewTopology(s *scenario.Scenario, seed uint64) *Topology {
	t := &Topology{}
	for i, h := range s.Hosts {
		a := attachment{link: newDuplex(h.Mbit, h.LossPercent)}
		a.link.up.Seed(seed<<20 + uint64(2*i))
		a.link.down.Seed(seed<<20 + uint64(2*i+1))
		for _, peer := range s.Hosts {
			delay, _ := s.OneWay(h.Region, peer.Region)
			a.delayTo = append(a.delayTo, delay)
		}
		t.hosts = append(t.hosts, a)
	}
	trunks := map[string]*duplex{}
	for _, row := range s.Trunks {
		if trunks[row.Name] == nil {
			trunk := newDuplex(scenario.MaxMbit, 0)
			trunk.up.SetBuffer(row.Buffer)
			trunk.down.SetBuffer(row.Buffer)
			trunks[row.Name] = trunk
		}
		t.hosts[row.Host].trunk = trunks[row.Name]
	}
	return t
}

// Hop is a line, and the delay that follows it.
type Hop struct {
	Line  *Line
	Delay time.Duration
}

// MaxHops is the length of the longest route.
const MaxHops = 4

// AppendRoute appends the hops between two hosts, from the sender's uplink to the
// receiver's downlink. Packets between two hosts of one trunk do not cross it.
func (t *Topology) AppendRoute(route []Hop, from, to int) []Hop {
	sender, receiver := &t.hosts[from], &t.hosts[to]
	route = append(route, Hop{Line: sender.link.up})
	if sender.trunk != nil && sender.trunk != receiver.trunk {
		route = append(route, Hop{Line: sender.trunk.up})
	}
	route[len(route)-1].Delay = sender.delayTo[to]
	if receiver.trunk != nil && receiver.trunk != sender.trunk {
		route = append(route, Hop{Line: receiver.trunk.down})
	}
	return append(route, Hop{Line: receiver.link.down})
}

// Apply carries out a fault of the network. It ignores one of a process or a disk, and Reorder.
func (t *Topology) Apply(f scenario.Fault) {
	host := t.hosts[f.Host]
	switch f.Action {
	case scenario.Cut, scenario.Heal:
		host.link.up.SetCut(f.Action == scenario.Cut)
		host.link.down.SetCut(f.Action == scenario.Cut)
	case scenario.CutIn:
		host.link.down.SetCut(true)
	case scenario.CutOut:
		host.link.up.SetCut(true)
	case scenario.Loss:
		host.link.up.SetLoss(f.Value)
		host.link.down.SetLoss(f.Value)
	case scenario.Cap:
		host.link.setRate(f.Value)
	case scenario.Narrow:
		host.trunk.setRate(f.Value)
	}
}

// TakeUsage returns a host's counts since the last call for it.
func (t *Topology) TakeUsage(host int) Usage {
	link := t.hosts[host].link
	return Usage{link.up.TakeCounters(), link.down.TakeCounters()}
}
