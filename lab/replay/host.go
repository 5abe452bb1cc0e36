package replay

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/lab/memnet"
	"lanternpost/lab/netem"
	"lanternpost/lab/scenario"
)

const defaultMemory = 1 << 30

// A program starts on a host, and does not block. Its goroutines belong to
// world.running, and end with ctx.
type program func(ctx context.Context, h *host)

// host is a machine, and what survives on it when its program dies.
type host struct {
	scenario.Host
	world    *world
	index    int
	machine  *memnet.Host
	logger   *slog.Logger
	identity *keys.Identity
	onion    crypt.Pair
	skew     atomic.Int64 // of its wall clock
	memory   atomic.Int64 // a relay's budget, from its next start

	ports atomic.Int32 // that a client has used

	relay    atomic.Pointer[relayProcess]
	gateway  atomic.Pointer[gateway]
	surveyor *surveyor // once an authority has called a drill

	mu               sync.Mutex
	stop             context.CancelFunc // nil while it is dead
	paused, draining bool
	starts           int
	// The last times that it was dead, that it was out of order in any way, and that its clock was moved.
	diedAt, failedAt, steppedAt time.Time
}

func newHost(w *world, index int, spec scenario.Host, logger *slog.Logger) *host {
	h := &host{
		Host: spec, world: w, index: index, machine: w.network.AddHost(index, address(index)), logger: logger,
		identity: keys.Generate(), onion: crypt.NewPair(crypt.NewSecret()),
	}
	h.memory.Store(defaultMemory)
	return h
}

func (h *host) addr() netip.AddrPort { return netip.AddrPortFrom(h.machine.Addr(), port) }

func (h *host) clock() time.Time { return time.Now().Add(time.Duration(h.skew.Load())) }

func (h *host) dial(ctx context.Context, _, address string) (net.Conn, error) {
	conn, err := h.machine.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// start runs the host's program, unless it is running.
func (h *host) start() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.stop != nil || h.world.ctx.Err() != nil {
		return
	}
	var ctx context.Context
	ctx, h.stop = context.WithCancel(context.Background())
	h.starts++
	switch h.Kind {
	case scenario.Authority:
		h.world.council.serve(ctx, h)
	case scenario.Relay:
		runRelay(ctx, h)
	case scenario.Client:
		runGateway(ctx, h)
	case scenario.Destination:
		h.world.destination(ctx, h)
	}
}

// kill ends the program, which says no goodbye.
func (h *host) kill() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.machine.Kill()
	if h.stop != nil {
		h.stop()
	}
	h.stop, h.paused, h.draining, h.failedAt = nil, false, false, time.Now()
	h.diedAt = h.failedAt
}

func (h *host) setPaused(paused bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.paused = paused && h.stop != nil
	h.machine.SetPaused(h.paused)
}

// reachable reports whether a probe would find the program.
func (h *host) reachable() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	cut := false
	for _, duplex := range []*netem.Duplex{&h.world.topology.Link(h.index).Duplex, h.world.topology.Trunk(h.index)} {
		if duplex != nil {
			cut = cut || duplex.Up.Conditions().Cut || duplex.Down.Conditions().Cut
		}
	}
	return h.stop != nil && !h.paused && !h.draining && !cut
}

func (h *host) noteOutage() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.failedAt = time.Now()
}

func (h *host) stepClock(step time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.skew.Add(int64(step))
	h.steppedAt = time.Now()
}

func (h *host) diedSince(t time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.stop == nil || h.draining || !h.diedAt.Before(t)
}

// troubledSince reports whether the host has been out of order, or had its clock moved.
func (h *host) troubledSince(t time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !h.failedAt.Before(t) || !h.steppedAt.Before(t)
}

func (h *host) suffer(f scenario.Fault) {
	h.logger.Info("fault", "action", f.Action, "value", f.Value)
	switch f.Action {
	case scenario.Kill:
		h.kill()
	case scenario.Restart, scenario.Wipe, scenario.Restore: // an inbox keeps its disk, and no other program has one
		h.kill()
		h.start()
	case scenario.Pause, scenario.Resume:
		h.setPaused(f.Action == scenario.Pause)
	default:
		h.world.topology.Apply(f)
	}
}
