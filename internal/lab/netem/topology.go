package netem

import (
	"cmp"
	"time"

	"lanternpost/internal/lab/scenario"
)

// Topology is the lines of a whole scenario, for an emulator that sees every packet.
// Hosts are named by their index. It is safe for concurrent use.
type Topology struct{ hosts []attachment }

// Duplex is a line each way.
type Duplex struct{ Up, Down *Line }

func newDuplex(mbit, lossPercent float64) *Duplex {
	return &Duplex{NewLine(mbit, lossPercent), NewLine(mbit, lossPercent)}
}

func (d *Duplex) setRate(mbit float64) {
	d.Up.SetRate(mbit)
	d.Down.SetRate(mbit)
}

func (d *Duplex) seed(seed uint64, index int) {
	d.Up.Seed(seed<<20 + uint64(2*index))
	d.Down.Seed(seed<<20 + uint64(2*index+1))
}

// attachment is how one host reaches the others.
type attachment struct {
	link    *Duplex
	trunk   *Duplex // or nil
	delayTo []time.Duration
}

// NewTopology returns the scenario's lines before any fault. Seed fixes their random losses.
func NewTopology(s *scenario.Scenario, seed uint64) *Topology {
	t := &Topology{}
	for i, h := range s.Hosts {
		a := attachment{link: newDuplex(h.Mbit, h.LossPercent)}
		a.link.seed(seed, i)
		for _, peer := range s.Hosts {
			delay, _ := s.OneWay(h.Region, peer.Region)
			a.delayTo = append(a.delayTo, delay)
		}
		t.hosts = append(t.hosts, a)
	}
	trunks := map[string]*Duplex{}
	for _, row := range s.Trunks {
		if trunks[row.Name] == nil {
			trunk := newDuplex(cmp.Or(row.Mbit, scenario.MaxMbit), 0)
			trunk.Up.SetBuffer(row.Buffer)
			trunk.Down.SetBuffer(row.Buffer)
			trunk.seed(^seed, len(trunks))
			trunks[row.Name] = trunk
		}
		t.hosts[row.Host].trunk = trunks[row.Name]
	}
	return t
}

// Link returns a host's own link.
func (t *Topology) Link(host int) *Duplex { return t.hosts[host].link }

// Trunk returns the trunk that a host is behind, or nil.
func (t *Topology) Trunk(host int) *Duplex { return t.hosts[host].trunk }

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
	route = append(route, Hop{Line: sender.link.Up})
	if sender.trunk != nil && sender.trunk != receiver.trunk {
		route = append(route, Hop{Line: sender.trunk.Up})
	}
	route[len(route)-1].Delay = sender.delayTo[to]
	if receiver.trunk != nil && receiver.trunk != sender.trunk {
		route = append(route, Hop{Line: receiver.trunk.Down})
	}
	return append(route, Hop{Line: receiver.link.Down})
}

// Apply carries out a fault of the network. It ignores one of a process or a disk.
func (t *Topology) Apply(f scenario.Fault) {
	host := t.hosts[f.Host]
	switch f.Action {
	case scenario.Cut, scenario.Heal:
		host.link.Up.SetCut(f.Action == scenario.Cut)
		host.link.Down.SetCut(f.Action == scenario.Cut)
	case scenario.CutIn:
		host.link.Down.SetCut(true)
	case scenario.CutOut:
		host.link.Up.SetCut(true)
	case scenario.Loss:
		host.link.Up.SetLoss(f.Value)
		host.link.Down.SetLoss(f.Value)
	case scenario.Reorder:
		reorder := func(c *Conditions) { c.ReorderPercent = f.Value }
		host.link.Up.Change(reorder)
		host.link.Down.Change(reorder)
	case scenario.Cap:
		host.link.setRate(f.Value)
	case scenario.Narrow:
		host.trunk.setRate(f.Value)
	}
}

// TakeUsage returns a host's counts since the last call for it.
func (t *Topology) TakeUsage(host int) Usage {
	link := t.hosts[host].link
	return Usage{link.Up.TakeCounters(), link.Down.TakeCounters()}
}
