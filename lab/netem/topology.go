package netem

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"lanternpost/lab/scenario"
)

// Topology is the lines of a whole scenario, for an emulator that sees every packet.
// Hosts are named by their index. It is safe for concurrent use.
type Topology struct {
	delays [][]time.Duration            // one way, by region and region
	hosts  atomic.Pointer[[]attachment] // it only grows
}

// Duplex is a line each way.
type Duplex struct{ Up, Down *Line }

func newDuplex(mbit, lossPercent float64) *Duplex {
	return &Duplex{NewLine(mbit, lossPercent), NewLine(mbit, lossPercent)}
}

// TakeUsage returns the counts since its last call.
func (d *Duplex) TakeUsage() Usage { return Usage{d.Up.TakeCounters(), d.Down.TakeCounters()} }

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
	link   *Link
	trunk  *Duplex // or nil
	region int
}

// NewTopology returns the scenario's lines before any fault. Seed fixes their random losses.
func NewTopology(s *scenario.Scenario, seed uint64) *Topology {
	t, hosts, regions := &Topology{delays: s.DelayTable()}, make([]attachment, len(s.Hosts)), s.Regions()
	t.hosts.Store(&hosts)
	for i, h := range s.Hosts {
		hosts[i] = attachment{link: NewLink(Settings{Mbit: h.Mbit, LossPercent: h.LossPercent}, Geography{}), region: slices.Index(regions, h.Region)}
		hosts[i].link.seed(seed, i)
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
		hosts[row.Host].trunk = trunks[row.Name]
	}
	return t
}

// Add adds a host with this line in the region of another host, and returns its index.
func (t *Topology) Add(mbit float64, beside int) int {
	added := attachment{link: NewLink(Settings{Mbit: mbit}, Geography{}), region: t.host(beside).region}
	for {
		old := t.hosts.Load()
		if t.hosts.CompareAndSwap(old, new(append(slices.Clip(*old), added))) {
			return len(*old)
		}
	}
}

func (t *Topology) host(index int) *attachment { return &(*t.hosts.Load())[index] }

// Link returns a host's own link.
func (t *Topology) Link(host int) *Link { return t.host(host).link }

// Trunk returns the trunk that a host is behind, or nil.
func (t *Topology) Trunk(host int) *Duplex { return t.host(host).trunk }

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
	sender, receiver := t.host(from), t.host(to)
	route = append(route, Hop{Line: sender.link.Up})
	if sender.trunk != nil && sender.trunk != receiver.trunk {
		route = append(route, Hop{Line: sender.trunk.Up})
	}
	route[len(route)-1].Delay = t.delays[sender.region][receiver.region]
	if receiver.trunk != nil && receiver.trunk != sender.trunk {
		route = append(route, Hop{Line: receiver.trunk.Down})
	}
	return append(route, Hop{Line: receiver.link.Down})
}

// Apply carries out a fault of the network. It ignores one of a process or a disk.
func (t *Topology) Apply(f scenario.Fault) {
	host := t.host(f.Host)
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
