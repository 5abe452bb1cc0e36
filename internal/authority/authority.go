// Package authority runs a directory authority: it takes descriptors, measures
// relays, agrees with the other authorities on each epoch's consensus, and serves it.
package authority

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/internal/authority/engine"
	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/fetch"
	"lanternpost/internal/transport/udp"
)

// Hooks let a test network or an embedding program take part. All are optional.
type Hooks struct {
	Logger *slog.Logger
	// WrapSocket wraps each UDP socket that probes go through.
	WrapSocket func(udp.Socket) udp.Socket
	// WrapListener wraps the HTTP listener.
	WrapListener func(net.Listener) net.Listener
	// Dial opens every connection to another authority.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Routes adds pages to the HTTP service.
	Routes func(*http.ServeMux)
	// Prober stands in for the real probes.
	Prober Prober

	opened func(*authority) // for this package's tests
}

type authority struct {
	identity *keys.Identity
	charter  Charter
	logger   *slog.Logger
	client   *http.Client
	started  time.Time

	log      *engine.Log
	tracker  *directory.Tracker
	archive  archive
	registry *registry
	surveyor *surveyor

	agreed watched[agreed]
	ballot watched[ownBallot]
	// live is set once entries arrive as they are agreed, rather than from a checkpoint at start-up.
	live atomic.Bool
}

// agreed is the newest state.
type agreed struct {
	*ledger.State
	// signedAt is when this authority saw the newest document published; zero if it did not.
	signedAt time.Time
}

// Run runs an authority until ctx ends, and then returns nil.
func Run(ctx context.Context, cfg Config, hooks Hooks) error {
	identity, charter, err := cfg.Open()
	if err != nil {
		return err
	}
	if hooks.Logger == nil {
		hooks.Logger = slog.New(slog.DiscardHandler)
	}
	if hooks.Dial == nil {
		hooks.Dial = new(net.Dialer).DialContext
	}
	// Listening comes first, so that a second process on this folder stops before it writes.
	listener, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	if hooks.WrapListener != nil {
		listener = hooks.WrapListener(listener)
	}

	a := &authority{
		identity: identity, charter: charter, logger: hooks.Logger, client: fetch.NewClient(hooks.Dial), started: time.Now(),
		archive: cfg.archive(), registry: newRegistry(time.Duration(charter.Epoch)),
	}
	if a.tracker, err = directory.NewTracker(directory.TrackerConfig{Authorities: charter.Authorities()}); err != nil {
		return err
	}
	if hooks.Prober == nil {
		prober, err := newNetworkProber(cfg, identity, a.tracker, hooks)
		if err != nil {
			return err
		}
		defer prober.close()
		hooks.Prober = prober
	}
	a.surveyor = newSurveyor(a, hooks.Prober, int64(cfg.Bandwidth))
	if err := a.openLog(cfg, hooks); err != nil {
		return err
	}
	a.logger.Info("authority started", "key", identity.ID(), "network", charter.Name, "listen", cfg.Listen,
		"epoch_length", charter.Epoch, "probe_bandwidth", cfg.Bandwidth, "epoch", a.agreed.value().Weights.Epoch)

	if hooks.opened != nil {
		hooks.opened(a)
	}

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return a.serve(ctx, listener, hooks.Routes) })
	group.Go(func() error { return a.log.Run(ctx) })
	for _, loop := range []func(context.Context){a.agree, a.surveyor.reach, a.surveyor.measure, a.surveyor.tryCircuits} {
		group.Go(func() error {
			loop(ctx)
			return nil
		})
	}
	return group.Wait()
}

func (a *authority) openLog(cfg Config, hooks Hooks) (err error) {
	genesis := ledger.Genesis(a.charter.Name, a.charter.memberKeys())
	a.agreed.set(agreed{State: genesis})
	settings := engine.Config{
		Name: a.charter.Name, Identity: a.identity, Listen: cfg.PeerListen, Dir: filepath.Join(cfg.StateDir, "log"),
		Genesis: logState{genesis},
		Decode: func(data []byte) (engine.State, error) {
			state, err := ledger.Decode(data)
			return logState{state}, err
		},
		OnCommit: func(state engine.State) { a.adopt(state.(logState).State) },
		Timeout:  a.charter.timeout(), Client: a.client, Dial: hooks.Dial, Logger: a.logger,
	}
	for _, member := range a.charter.Members {
		settings.Peers = append(settings.Peers, engine.Peer{ID: member.Key, Address: member.Address, PeerAddress: member.PeerAddress})
	}
	a.log, err = engine.Open(settings)
	return err
}

// logState is a ledger as the engine sees it.
type logState struct{ *ledger.State }

func (s logState) Members() []keys.ID { return s.Terms.Members }

func (s logState) Next(entry []byte) (engine.State, error) {
	next, err := s.State.Next(entry)
	return logState{next}, err
}

// adopt acts on a newly agreed state.
func (a *authority) adopt(state *ledger.State) {
	before := a.agreed.value()
	if state == before.State {
		return
	}
	now := agreed{state, before.signedAt}
	for _, signed := range state.Published {
		doc := signed.Document
		if last := before.Latest(); last != nil && doc.Epoch <= last.Epoch {
			continue
		}
		if a.live.Load() {
			now.signedAt = time.Now()
		}
		if err := errors.Join(a.archive.put(signed), a.tracker.Offer(signed)); err != nil {
			a.logger.Warn("cannot serve a consensus", "epoch", doc.Epoch, "error", err)
		}
		a.logger.Info("consensus published", "epoch", doc.Epoch, "relays", len(doc.Relays), "start", doc.Start, "hash", doc.Hash())
	}
	if before.Step() > 0 && !state.Terms.Equal(before.Terms) {
		a.logger.Info("a changed charter is in force", "members", state.Terms.Members, "epoch_length", state.Terms.Epoch, "destinations", state.Terms.Destinations)
	}
	a.registry.learn(state.Relays, time.Now())
	a.agreed.set(now)
}
