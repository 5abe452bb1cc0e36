package replay

import (
	"context"
	"time"

	"lanternpost/internal/directory"
	"lanternpost/internal/relay"
	"lanternpost/internal/testkit"
)

// relayProcess is one life of a relay.
type relayProcess struct {
	*relay.Relay
	sampled relay.Stats // the meter's
}

// drainLimit is how long a relay that is leaving waits for its circuits to end.
const drainLimit = 5 * time.Second

// drain asks a relay to leave, and stops it once it is idle or at the limit. The function
// that it returns starts it again.
func (h *host) drain() (restart func()) {
	ctx, cancel := context.WithTimeout(h.world.ctx, drainLimit)
	stopped := make(chan struct{})
	h.mu.Lock()
	defer h.mu.Unlock()
	h.draining = true
	stop := h.stop
	h.world.running.Go(func() {
		defer close(stopped)
		if r := h.relay.Load(); r != nil && stop != nil {
			r.Drain(ctx)
			stop()
			time.Sleep(time.Millisecond) // for its goodbyes
		}
		h.kill()
	})
	return func() {
		cancel()
		<-stopped
		h.start()
	}
}

// runRelay runs the data plane and the tracker, without the daemon's files and descriptors.
func runRelay(ctx context.Context, h *host) {
	w := h.world
	tracker := testkit.Must(directory.NewTracker(directory.TrackerConfig{
		Authorities: w.council.authorities, Dial: h.dial, Clock: h.clock, Logger: h.logger,
	}))
	r := h.newRelay(h.relayConfig(tracker))
	w.running.Go(func() { _ = tracker.Run(ctx) })
	w.running.Go(func() { h.serveRelay(ctx, r) })
}

func (h *host) relayConfig(tracker *directory.Tracker) relay.Config {
	w := h.world
	return relay.Config{
		Identity: h.identity, Socket: h.machine.ListenUDP(port), Bandwidth: int64(h.Mbit * 1e6), Memory: h.memory.Load(),
		Directory: tracker, FirstRun: h.starts == 1, MayExit: h.Exit, Lanes: w.config.Lanes,
		Dial: func(ctx context.Context, address string) (relay.TCPConn, error) {
			if w.witness != nil {
				w.witness.dialledFrom(h)
			}
			return h.machine.Dial(ctx, address)
		},
	}
}

func (h *host) newRelay(config relay.Config) *relay.Relay {
	r := testkit.Must(relay.New(config))
	r.SetOnionKeys(h.onion.Secret)
	h.relay.Store(&relayProcess{Relay: r})
	return r
}

func (h *host) serveRelay(ctx context.Context, r *relay.Relay) {
	if err := r.Run(ctx); err != nil {
		h.world.t.Errorf("%s: %v", h.Name, err)
	}
}
