//go:build linux

// Package lab has the testnet's launcher run the released commands, on one machine or on
// several, and inflicts faults on them.
package lab

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/lab/fault"
	"lanternpost/lab/testnet/layout"
)

// Role is what a host does.
type Role string

const (
	Authority Role = "authority"
	Entry     Role = "entry"
	Middle    Role = "middle"
	Exit      Role = "exit"
	Inbox     Role = "inbox"
	Process   Role = "process" // a further one of a replicated inbox
	Source    Role = "source"
	Proxy     Role = "proxy"
)

// Epoch is the length of the network's epochs.
const Epoch = 5 * time.Second

// Of several machines, the first observes, and these follow. Clients and inboxes have
// machines to themselves, so that their addresses are secrets. Authorities and relays
// share the rest, with at most one authority and one exit on each.
const (
	clientMachines = 1
	inboxMachines  = 3
	relayMachines  = 5
	leastMachines  = 9
)

// Ports of every machine. The hosts' own follow, two each.
const (
	destinationPort = 7000
	pulsePort       = 7001
	firstHostPort   = 7002
)

// Options describe a run. They are also its flags.
type Options struct {
	Seed  uint64        `default:"1" help:"Of the faults and the connections' sizes."`
	For   time.Duration `default:"90s" help:"How long faults go on."`
	Gap   time.Duration `default:"1s" help:"The mean time between faults."`
	Drain time.Duration `default:"90s" help:"How long the last answers may take."`
	Users int           `default:"15" help:"Sources of each inbox on each client host, and chatting programs at each proxy."`
	Bulk  int           `default:"3" help:"How many of those sources upload, and how many more programs transfer in bulk."`

	Restores int `placeholder:"N" help:"About how often the second inbox's store goes back to any of its backups, or starts empty. It then has no other faults but kills."`
}

// Conditions make a run on one machine harder. They are also its flags.
type Conditions struct {
	Harsh   bool        `help:"Add power cuts, full disks, starved processors, narrow lines and hostile relays."`
	Clocks  bool        `help:"Add steps of the clock. The program must come from build-with-clock.sh."`
	Meddle  bool        `help:"Replay, hold, garble and cut what sources send to inboxes, as a hostile exit could." xor:"front"`
	HangUps bool        `help:"Hang up on every connection to an inbox, after a random number of bytes." xor:"front"`
	Apps    int         `placeholder:"N" help:"Add so many conversations with the first inbox, each used by two programs that are killed and paused every few seconds."`
	Trunk   int         `placeholder:"MBIT" help:"Put all clients behind one line of this rate."`
	Memory  config.Size `placeholder:"SIZE" help:"Every relay's memory setting."`

	Replicas int      `placeholder:"N" help:"Run one inbox that is replicated on N machines, and strike only those, with one fault after another."`
	Only     []string `placeholder:"FAULT" help:"With --replicas, play only the faults of these names, or else those whose names start so."`
	Once     bool     `help:"Play each of those once, in that order, and then end. The run fails if --for is too short."`
	Moves    bool     `help:"With --replicas 3, give the machines zones, and also grow the inbox to six, shrink it, let it heal and take a zone away."`
	Untimed  bool     `help:"Leave out the rules that a busy machine can break, which bound a wait."`
}

// Plan is all that the machines share. Every key follows from its seed.
type Plan struct {
	Options
	Conditions
	// Machines is empty for a run on one machine, where each host has a network namespace.
	Machines []netip.Addr

	Dir     string  `json:"-"`
	Program string  `json:"-"`
	Hosts   []*Host `json:"-"`
	disks   string
	network *layout.Network

	random      *rand.Rand // of the replicated inbox's trials
	initialised sync.Once  // the replicated inbox's folder
}

func (p *Plan) path(name string) string { return filepath.Join(p.Dir, name) }

// ClientsFile is the network file that also names entries.
func (p *Plan) ClientsFile() string { return p.path("clients.toml") }

// Record is the path of a machine's record.
func (p *Plan) Record(machine int) string { return p.path(fmt.Sprintf("record%d.jsonl", machine)) }

// Shards is how many shards each inbox has.
func (p *Plan) Shards() int {
	if p.Moves {
		return 4 * p.Replicas
	}
	return max(1, 2*p.Replicas)
}

// OverFile exists once the load is to end before its time.
func (p *Plan) OverFile() string { return p.path("over") }

// Alone reports whether the run has one machine.
func (p *Plan) Alone() bool { return len(p.Machines) == 0 }

// Destination is where SOCKS connections go.
func (p *Plan) Destination() netip.AddrPort {
	if p.Alone() {
		return netip.AddrPortFrom(bridgeAddress, destinationPort)
	}
	return netip.AddrPortFrom(p.Machines[0], destinationPort)
}

// Pulse is where a machine shows that it is alive.
func (p *Plan) Pulse(machine int) netip.AddrPort {
	return netip.AddrPortFrom(p.Machines[machine], pulsePort)
}

// With returns the hosts that have one of the roles.
func With(hosts []*Host, roles ...Role) []*Host {
	return slices.DeleteFunc(slices.Clone(hosts), func(h *Host) bool { return !slices.Contains(roles, h.Role) })
}

// On returns a machine's hosts.
func (p *Plan) On(machine int) []*Host {
	return slices.DeleteFunc(slices.Clone(p.Hosts), func(h *Host) bool { return h.Machine != machine })
}

func (p *Plan) layOut() error {
	if !p.Alone() && len(p.Machines) < leastMachines {
		return fmt.Errorf("the plan needs %d machines or more", leastMachines)
	}
	if p.Replicas > 0 {
		return p.layOutReplicas()
	}
	p.add(Authority, 100, 100, 100, 100)
	p.add(Entry, 30, 25, 20)
	p.add(Middle, 30, 20, 15, 10, 8, 5, 3, 2)
	p.add(Exit, 20, 15, 12)
	p.add(Inbox, 0, 0)
	p.add(Source, 0, 0, 0)
	p.add(Proxy, 0, 0)
	if !p.Alone() {
		p.deal(clientMachines, inboxMachines, Source, Proxy)
		p.deal(inboxMachines, relayMachines, Inbox)
		p.deal(relayMachines, len(p.Machines), Authority, Entry, Middle, Exit)
	}
	return nil
}

// add makes a host for each bandwidth, in Mbit/s.
func (p *Plan) add(role Role, bandwidths ...int) {
	for i, mbit := range bandwidths {
		n := len(p.Hosts)
		p.Hosts = append(p.Hosts, &Host{
			Name: fmt.Sprint(role, i), Role: role, Mbit: mbit, plan: p, Host: new(fault.Host),
			IP: netip.AddrFrom4([4]byte{10, 0, 1, byte(n + 1)}), Port: uint16(firstHostPort + 2*n),
		})
	}
}

func (p *Plan) deal(from, to int, roles ...Role) {
	for i, h := range With(p.Hosts, roles...) {
		h.Machine = from + i%(to-from)
		h.IP = p.Machines[h.Machine]
	}
}

// Write lays the hosts out, and writes the plan into p.Dir, which must exist.
func (p *Plan) Write() error {
	if err := p.layOut(); err != nil {
		return err
	}
	text, err := json.MarshalIndent(p, "", "\t")
	if err != nil {
		return err
	}
	return os.WriteFile(p.path("plan.json"), text, 0o600)
}

// Load reads the plan in a folder.
func Load(program, dir string) (*Plan, error) {
	p := &Plan{Dir: dir, Program: program}
	text, err := os.ReadFile(p.path("plan.json"))
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, p); err != nil {
		return nil, err
	}
	return p, p.layOut()
}
