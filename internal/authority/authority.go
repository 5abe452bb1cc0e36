// Package authority runs a directory authority: it takes descriptors, measures
// relays, agrees with the other authorities on each epoch's consensus, and serves it.
package authority

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"lanternpost/internal/authority/engine"
	"lanternpost/internal/authority/health"
	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
	"lanternpost/internal/message"
	"lanternpost/internal/relay"
	"lanternpost/internal/transport/tcp"
	"lanternpost/internal/transport/udp"
)

// Hooks let a test network or an embedding program take part. All are optional.
type Hooks struct {
	Logger *slog.Logger
	// Ready is called once the authority has opened its state and its HTTP port. It may not be voting yet.
	Ready func()
	// Reload delivers the configuration anew, to have the charter's destinations read again. If more has changed, it is logged and ignored.
	Reload <-chan Config
	// Reloaded is told of each reload, with the reason if it was ignored.
	Reloaded func(error)
	// Operated is called just before Ready, with the means to give the authority its operator's word.
	Operated func(Operator)
	// NotePaths returns the files outside its folder in which the authority notes its epoch. A test network needs none.
	NotePaths func(keys.ID) []string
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
	// AmendReports may change the measurements that the authority votes.
	AmendReports func([]weights.Report)
	// BelieveFounders takes the relays at their word until the first consensus. Later drills are real.
	BelieveFounders bool

	// For this package's tests.
	opened func(*authority)
	clock  func() time.Time
	booted func() time.Time
}

type authority struct {
	identity     *keys.Identity
	charter      Charter // as at the start
	book         memberBook
	known        knownTerms
	logger       *slog.Logger
	client       *http.Client
	started      time.Time
	booted       time.Time // the machine, or zero if that is unknown
	machineClock func() time.Time
	jumps        jumps
	// unusedKey is the path of unusedKeyFile.
	unusedKey string
	notes     epochNotes

	log      *engine.Log
	tracker  *directory.Tracker
	archive  archive
	pending  *pendingFile
	registry *registry
	surveyor *surveyor
	inboxes  inboxFinder

	// destinations are the charter's, as it was last loaded.
	destinations watched[[]string]

	agreed  watched[agreed]
	ballot  watched[ownBallot]
	stalled watched[stall]
	prekeys watched[offers]
	// live is set once entries arrive as they are agreed, rather than from a checkpoint at start-up.
	live atomic.Bool
	// witnessed is the newest header that this authority lacked when it was shown.
	witnessed atomic.Pointer[consensus.Header]
	// confirmed is set once others have shown that the disk was not an old one, or it has caught up.
	confirmed atomic.Bool
	// resumed is set once the operator has vouched for the disk.
	resumed atomic.Bool
	// unpublished is why the newest documents could not be archived or served.
	unpublished watched[error]

	warnOfClock, warnOfServing, warnOfPending, warnOfCharter, warnOfUnusedKey, warnOfRoutes rate.Sometimes
}

// agreed is the newest state.
type agreed struct {
	*ledger.State
	// signedAt is when this authority saw the newest document published, on the monotonic clock; zero if it did not.
	signedAt time.Time
	// adoptedAt is when it first held that document in this run.
	adoptedAt time.Time
	// noPath is why the newest document has no path, if it has none.
	noPath string
}

// Run runs an authority until ctx ends, and then returns nil.
func Run(ctx context.Context, cfg Config, hooks Hooks) error {
	identity, charter, err := cfg.Open()
	if err != nil {
		return err
	}
	if err := message.CheckTLS(); err != nil {
		return err
	}
	if hooks.Logger == nil {
		hooks.Logger = slog.New(slog.DiscardHandler)
	}
	if hooks.Dial == nil {
		hooks.Dial = tcp.Dial
	}
	if hooks.clock == nil {
		hooks.clock = time.Now
	}
	if hooks.booted == nil {
		hooks.booted = config.Booted
	}
	unlock, err := cfg.lockState()
	if err != nil {
		return err
	}
	defer unlock()
	// A vote must not rest on a checkpoint or a state that has been copied in, and that a power cut would take away.
	if err := config.SyncFound(append(config.Tree(cfg.StateDir), cfg.Key, cfg.Charter)...); err != nil {
		return err
	}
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
		archive: cfg.archive(), pending: cfg.pendingFile(), registry: newRegistry(time.Duration(charter.Epoch)),
		unusedKey: cfg.unusedKeyPath(), machineClock: hooks.clock, booted: hooks.booted(),
	}
	a.destinations.set(charter.Destinations)
	a.registry.own, _ = relay.OwnAddresses() // where a sandbox hides them, every relay counts as being elsewhere
	a.warnOfClock.Interval, a.warnOfPending.Interval, a.warnOfUnusedKey.Interval = time.Hour, time.Hour, time.Hour
	a.warnOfServing.Interval, a.warnOfCharter.Interval, a.warnOfRoutes.Interval = warnEvery, warnEvery, warnEvery
	if err := a.known.load(cfg.StateDir); err != nil {
		return err
	}
	if hooks.NotePaths != nil {
		a.notes.open(hooks.NotePaths(identity.ID()), a.logger)
		defer a.notes.close()
	}
	if err := a.openLog(cfg, hooks); err != nil {
		return err
	}
	// An old disk cannot judge the witnesses. wantedTerms does, once the authority has caught up.
	if err := charter.checkWitnesses(a.agreed.value().State); err != nil && !a.log.OthersAreAhead(ctx) {
		return err
	}
	a.loadPending()
	defer a.savePending()
	if hooks.Prober == nil {
		prober, err := newNetworkProber(cfg, a.inboxes.onlyInboxes(charter.destinationDialer(hooks.Dial)), identity, a.tracker, hooks)
		if err != nil {
			return err
		}
		defer prober.close()
		prober.Address = a.locate(identity.ID()).Address
		hooks.Prober = prober
	}
	a.surveyor = newSurveyor(a, hooks)
	a.logger.Info("authority started", "key", identity.ID(), "network", charter.Name, "listen", cfg.Listen,
		"epoch_length", charter.Epoch, "epoch", a.agreed.value().Weights.Epoch)

	if hooks.Operated != nil {
		hooks.Operated(Operator{a})
	}
	if hooks.Ready != nil {
		hooks.Ready()
	}
	if hooks.opened != nil {
		hooks.opened(a)
	}

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return a.serve(ctx, listener, hooks.Routes) })
	collectPrekeys := func(ctx context.Context) { a.collectPrekeys(ctx, charter.destinationDialer(hooks.Dial)) }
	followReloads := func(ctx context.Context) { a.followReloads(ctx, cfg, hooks) }
	for _, loop := range []func(context.Context){a.log.Run, collectPrekeys, followReloads, a.agree, a.upkeep, a.watchJumps, a.surveyor.reach, a.surveyor.takeDetours, a.surveyor.drill, a.surveyor.tryCircuits} {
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
		Name: a.charter.Name, Identity: a.identity, Listen: cfg.PeerListen, Dir: cfg.logDir(),
		Genesis: logState{genesis},
		Decode: func(data []byte) (engine.State, error) {
			state, err := ledger.Decode(data)
			return logState{state}, err
		},
		Precedes:  func(own, other engine.State) bool { return own.(logState).Precedes(other.(logState).State) },
		OnCommit:  func(state engine.State) { a.adopt(state.(logState).State) },
		Locate:    func(id keys.ID) engine.Peer { return a.locate(id).peer() },
		Witnesses: a.checkHistory, Clock: a.clock,
		Timeout: a.charter.timeout(), Client: a.client, Dial: hooks.Dial, Logger: a.logger,
	}
	for _, member := range a.charter.Members {
		settings.Peers = append(settings.Peers, member.peer())
	}
	a.log, err = engine.Open(settings)
	if err != nil {
		return err
	}
	if err := a.rememberMembers(cfg); err != nil {
		return err
	}
	a.tracker, err = directory.NewTracker(directory.TrackerConfig{Authorities: a.charter.Authorities(), Clock: a.log.Now})
	if err != nil {
		return err
	}
	a.witness(a.archive.newestHeader()) // the checkpoint alone may have been lost
	a.publish(a.agreed.value().State)
	return nil
}

// until returns the time left to t by the authorities' clocks. It is short enough for a sleeper to notice their correction.
func (a *authority) until(t time.Time) time.Duration {
	return min(t.Sub(a.log.Now()), a.charter.timeout())
}

// upkeep saves new descriptors, and makes good what a full disk or a wrong clock kept publish from doing.
func (a *authority) upkeep(ctx context.Context) {
	for pause(ctx, 2*a.charter.timeout(), nil) {
		a.savePending()
		if a.unpublished.value() != nil {
			a.publish(a.agreed.value().State)
		}
		if wrong := a.clockError(); wrong.Abs() > wrongClock {
			a.warnOfClock.Do(func() {
				a.logger.Warn("this machine's clock differs from the network's time, which it follows", "ahead_by", wrong.Round(time.Second))
			})
		}
	}
}

// publish serves a state's documents.
func (a *authority) publish(state *ledger.State) {
	var failures error
	for _, signed := range state.Published {
		failures = errors.Join(failures, a.archive.put(signed), a.tracker.Offer(signed))
	}
	a.unpublished.set(failures)
	if failures != nil {
		a.warnOfServing.Do(func() { a.logger.Warn("cannot serve a consensus", "error", failures) })
	}
}

// logState is a ledger as the engine sees it.
type logState struct{ *ledger.State }

func (s logState) Next(entry []byte) (engine.State, error) {
	next, err := s.State.Next(entry)
	if errors.Is(err, ledger.ErrOldSignatures) {
		err = engine.ErrEarlierRules
	}
	return logState{next}, err
}

// adopt acts on a newly agreed state.
func (a *authority) adopt(state *ledger.State) {
	before := a.agreed.value()
	if state == before.State {
		return
	}
	now := agreed{state, before.signedAt, before.adoptedAt, before.noPath}
	for _, signed := range state.Published {
		doc := signed.Document
		if last := before.Latest(); last != nil && doc.Epoch <= last.Epoch {
			continue
		}
		if now.adoptedAt = time.Now(); a.live.Load() {
			now.signedAt = now.adoptedAt
		}
		a.logger.Info("consensus published", "epoch", doc.Epoch, "relays", len(doc.Relays), "start", doc.Start, "hash", doc.Hash())
		now.noPath = health.NoPath(doc)
		if now.noPath != "" {
			a.logger.Warn("clients have no path", "epoch", doc.Epoch, "cause", now.noPath)
		}
	}
	if a.tracker != nil { // it is nil while the log opens
		a.publish(state)
	}
	if before.Step() > 0 && !state.Terms.Equal(before.Terms) {
		a.logger.Info("a changed charter is in force", "members", state.Terms.Members, "epoch_length", state.Terms.Epoch, "destinations", state.Terms.Destinations)
	}
	a.registry.learn(state.Relays, time.Now())
	a.noteTerms(before.State, state)
	a.agreed.set(now)
	a.notes.raise(state.Weights.Epoch)
	a.noteKeyUsed()
}
