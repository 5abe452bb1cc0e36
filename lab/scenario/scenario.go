// Package scenario reads and writes the folder format described in lab/testnet/FORMAT.md.
package scenario

import (
	"slices"
	"time"
)

// Kind is a host's role.
type Kind string

// The kinds of host.
const (
	Authority   Kind = "authority"
	Relay       Kind = "relay"
	Client      Kind = "client"
	Destination Kind = "destination"
	Service     Kind = "service" // reads and answers the replicated inbox, which only the testnet has
)

// Action is what a fault does to a host.
type Action string

// The actions that need no knowledge of the system.
const (
	Kill    Action = "kill"
	Restart Action = "restart"
	Pause   Action = "pause"
	Resume  Action = "resume"
	Cut     Action = "cut"
	Heal    Action = "heal"
	Cap     Action = "cap"
	Narrow  Action = "narrow" // cap the trunk that the host is behind
)

// The actions that only the testnet takes.
const (
	CutIn   Action = "cut-in"  // drop what the host receives
	CutOut  Action = "cut-out" // drop what the host sends
	Loss    Action = "loss"
	Reorder Action = "reorder"
	Backup  Action = "backup"  // copy the host's disk
	Restore Action = "restore" // restart on the last backup
	Wipe    Action = "wipe"    // restart with nothing but keys and configuration
	Join    Action = "join"    // start a relay that has been absent from the founding on
)

// TestnetActions lists the actions that only the testnet takes.
var TestnetActions = []Action{CutIn, CutOut, Loss, Reorder, Backup, Restore, Wipe, Join}

// MaxMbit is the highest rate of a link, which stands for no limit.
const MaxMbit = 1e6

// SmallLimit is the most bytes a small message, or its reply, may have.
const SmallLimit = 4096

// Scenario is a network, its traffic and its faults.
// Rows refer to hosts and streams by their index.
type Scenario struct {
	Hosts   []Host
	Delays  []Delay
	Streams []Stream
	Sends   []Send
	Faults  []Fault
	Trunks  []Trunk
}

// Host is one machine and its link.
type Host struct {
	Name        string
	Kind        Kind
	Mbit        float64
	Region      string
	LossPercent float64
	Entry, Exit bool
	// Zone makes a destination one of the peers, which are the machines of one replicated inbox.
	Zone string
}

// Trunk puts a host behind a line that it shares with others, as at one hosting
// company. A Narrow fault changes its rate.
type Trunk struct {
	Name   string
	Host   int
	Buffer time.Duration
	Mbit   float64 // from the start; 0 is no limit
}

// Delay is the one-way delay between two regions.
type Delay struct {
	From, To string
	OneWay   time.Duration
}

// Stream is one ordered connection from a user to a destination.
type Stream struct {
	Name, User          string
	Client, Destination int
	OpensAt             time.Duration
}

// Cold reports whether the stream opens during the measured run.
func (s Stream) Cold() bool { return s.OpensAt > 0 }

// Send is one message.
type Send struct {
	At                time.Duration
	Stream            int
	Bytes, ReplyBytes int
	// ReplyAfter holds the reply back until this long after At. The referee does not do so.
	ReplyAfter time.Duration
}

// Small reports whether the message is small in both directions.
func (s Send) Small() bool { return s.Bytes <= SmallLimit && s.ReplyBytes <= SmallLimit }

// Payload is the message's size plus its reply's.
func (s Send) Payload() int { return s.Bytes + s.ReplyBytes }

// Fault is one scheduled event. Value is Mbit/s for Cap and Narrow, and percent for Loss and Reorder.
type Fault struct {
	At     time.Duration
	Action Action
	Host   int
	Value  float64
}

// Duration is the time of the last send.
func (s *Scenario) Duration() time.Duration {
	if len(s.Sends) == 0 {
		return 0
	}
	return s.Sends[len(s.Sends)-1].At
}

// Regions lists the hosts' regions, each once.
func (s *Scenario) Regions() []string {
	var regions []string
	for _, h := range s.Hosts {
		if !slices.Contains(regions, h.Region) {
			regions = append(regions, h.Region)
		}
	}
	return regions
}

// OfKind returns the indexes of the hosts of one kind.
func (s *Scenario) OfKind(kind Kind) []int {
	var indexes []int
	for i, h := range s.Hosts {
		if h.Kind == kind {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// Peers returns the indexes of the replicated inbox's machines. The first has the inbox's address.
func (s *Scenario) Peers() []int {
	return slices.DeleteFunc(s.OfKind(Destination), func(host int) bool { return s.Hosts[host].Zone == "" })
}

// TrunkOf returns the trunk that a host is behind, if any.
func (s *Scenario) TrunkOf(host int) (Trunk, bool) {
	for _, t := range s.Trunks {
		if t.Host == host {
			return t, true
		}
	}
	return Trunk{}, false
}

// Joins reports whether a host is absent until a Join fault.
func (s *Scenario) Joins(host int) bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Host == host && f.Action == Join })
}

// FaultsByHost is Faults, with each Narrow repeated for every host behind its trunk.
func (s *Scenario) FaultsByHost() (faults []Fault) {
	for _, f := range s.Faults {
		if f.Action != Narrow {
			faults = append(faults, f)
			continue
		}
		narrowed, _ := s.TrunkOf(f.Host)
		for _, t := range s.Trunks {
			if t.Name == narrowed.Name {
				f.Host = t.Host
				faults = append(faults, f)
			}
		}
	}
	return faults
}

// OneWay returns the delay between two regions, and whether it is listed.
func (s *Scenario) OneWay(a, b string) (time.Duration, bool) {
	for _, d := range s.Delays {
		if d.From == a && d.To == b || d.From == b && d.To == a {
			return d.OneWay, true
		}
	}
	return 0, false
}

// BottleneckMbit is the most payload that three-relay paths could carry with no
// overhead: the capacity of the scarcest position, each relay counted once.
// Relays that join later do not count.
func (s *Scenario) BottleneckMbit() float64 {
	hosts := slices.Clone(s.Hosts)
	for _, f := range s.Faults {
		if f.Action == Join {
			hosts[f.Host].Mbit = 0
		}
	}
	return BottleneckMbit(hosts)
}

// BottleneckMbit is the capacity of the scarcest position among some hosts.
func BottleneckMbit(hosts []Host) float64 {
	var all, entry, exit, either float64
	for _, h := range hosts {
		if h.Kind != Relay {
			continue
		}
		all += h.Mbit
		if h.Entry {
			entry += h.Mbit
		}
		if h.Exit {
			exit += h.Mbit
		}
		if h.Entry || h.Exit {
			either += h.Mbit
		}
	}
	return min(entry, exit, either/2, all/3)
}

// DelayTable returns the one-way delays between regions, in the order of Regions.
func (s *Scenario) DelayTable() (table [][]time.Duration) {
	regions := s.Regions()
	for i, from := range regions {
		table = append(table, make([]time.Duration, len(regions)))
		for j, to := range regions {
			table[i][j], _ = s.OneWay(from, to)
		}
	}
	return table
}
