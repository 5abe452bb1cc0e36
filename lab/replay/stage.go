package replay

import (
	"context"
	"net/netip"
	"sync"
	"testing"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/relay"
	"lanternpost/lab/memnet"
	"lanternpost/lab/netem"
)

// Stage is a world in which nothing runs until a test starts it. The test writes the consensus,
// and plays the clients, the destinations and any hostile relay itself.
type Stage struct {
	Wire *memnet.Network
	// Directory is the authorities' tracker, which the relays share.
	Directory   *directory.Tracker
	Authorities []consensus.Authority

	world *world
}

// Actor is a host on a stage.
type Actor struct {
	Machine  *memnet.Host
	Line     *netem.Link
	Addr     netip.AddrPort
	Identity *keys.Identity // this and Onion are only a scenario's hosts'
	Onion    crypt.Pair
}

// OnStage calls play in virtual time, with the scenario's hosts and lines.
func OnStage(t *testing.T, config Config, play func(*testing.T, *Stage)) {
	inWorld(t, config, func(t *testing.T, w *world) { play(t, w.stage()) })
}

// NewStage returns a stage in real time, for a test that also needs the kernel or other processes.
func NewStage(t testing.TB, config Config) *Stage { return newWorld(t, config).stage() }

func (w *world) stage() *Stage {
	w.council = newCouncil(w)
	return &Stage{Wire: w.network, Directory: w.council.tracker, Authorities: w.council.authorities, world: w}
}

// Actor returns one of the scenario's hosts.
func (s *Stage) Actor(index int) Actor {
	h := s.world.hosts[index]
	return Actor{h.machine, s.world.topology.Link(index), h.addr(), h.identity, h.onion}
}

// Guest adds a host in the region of one of the scenario's.
func (s *Stage) Guest(addr netip.AddrPort, mbit float64, beside int) Actor {
	index := s.world.topology.Add(mbit, beside)
	return Actor{Machine: s.Wire.AddHost(index, addr.Addr()), Line: s.world.topology.Link(index), Addr: addr}
}

// Sign gives a consensus the signatures of all authorities.
func (s *Stage) Sign(doc *consensus.Document) directory.Signed { return s.world.council.sign(doc) }

// RunRelay starts a new life of a host's relay, once adjust has seen its settings. stop waits for its end.
func (s *Stage) RunRelay(index int, adjust func(*relay.Config)) (_ *relay.Relay, stop func()) {
	h := s.world.hosts[index]
	h.starts++
	config := h.relayConfig(s.Directory)
	adjust(&config)
	ctx, cancel := context.WithCancel(s.world.ctx)
	var running sync.WaitGroup
	r := h.newRelay(config)
	running.Go(func() { h.serveRelay(ctx, r) })
	return r, func() {
		cancel()
		running.Wait()
		h.relay.Store(nil)
	}
}
