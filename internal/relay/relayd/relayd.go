// Package relayd is the volunteer's daemon. It gives package relay its keys,
// sockets and limits, tells the authorities about it, and reports on it.
package relayd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/program"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/relay"
	"lanternpost/internal/relay/quota"
	"lanternpost/internal/transport/udp"
)

// Hooks are what a caller gives Run beside the configuration. All are optional.
type Hooks struct {
	Logger *slog.Logger
	// Reload delivers new configurations. One that cannot be applied whole is logged and ignored.
	Reload <-chan Config
	// Reloaded is told of each of them, with the reason if it was ignored.
	Reloaded func(error)
	// Ready is called once, when the relay has opened its ports or has paused for its quota.
	Ready func()

	// For emulated links. Dial reaches the authorities.
	WrapSocket      func(udp.Socket) udp.Socket
	WrapDestination func(net.Conn) net.Conn
	Dial            func(ctx context.Context, network, address string) (net.Conn, error)
	// These are relay.Config's, which no setting of a relay can change.
	Lanes         int
	LargeSegments bool
	// Started is called at start, and again after a pause for the quota.
	Started func(*relay.Relay)
}

// setup is what a configuration's files and the machine provide.
type setup struct {
	identity  *keys.Identity
	family    *keys.Identity // may be nil
	network   network.File
	onionKeys onionKeys
	firstRun  bool // no relay has held onionKeys yet
	ledger    *quota.Ledger
	limits    limits
	warnings  []string
}

func missingIdentity(cfg Config) error {
	return fmt.Errorf("%s is missing; mount its volume, restore it from a backup, or make a new relay with "+program.Command("relay init"), IdentityPath(cfg))
}

// prepare reads all that cfg names, changes nothing, and reports every problem.
func prepare(cfg Config) (setup, error) {
	var s setup
	var errs [6]error
	s.identity, errs[0] = keys.Load(IdentityPath(cfg))
	if errors.Is(errs[0], fs.ErrNotExist) {
		errs[0] = missingIdentity(cfg)
	}
	if cfg.FamilyKey != "" {
		s.family, errs[1] = keys.Load(cfg.FamilyKey)
		if errs[1] != nil {
			errs[1] = fmt.Errorf("family_key: %w", errs[1])
		}
	}
	s.network, errs[2] = network.Read(cfg.Network)
	if errs[2] != nil {
		errs[2] = fmt.Errorf("network: %w", errs[2])
	}
	s.onionKeys, errs[3] = loadOnionKeys(cfg.statePath(onionFile))
	s.firstRun = len(s.onionKeys) == 0
	s.ledger, errs[4] = quota.OpenLedger(cfg.statePath(quotaFile))
	machine, err := thisMachine()
	errs[5] = err
	if err == nil {
		s.limits, errs[5] = machine.share(cfg)
		s.warnings = machine.warnings(cfg)
	}
	return s, errors.Join(errs[:]...)
}

// The files in a state folder, beside the identity and the consensus.
const (
	onionFile   = "onion.keys"
	quotaFile   = "quota.toml"
	lockFile    = "lock"
	metricsFile = "metrics.address"
)

// Run serves until ctx ends, then drains for cfg.Drain at most and returns nil.
// It never makes an identity, since a missing state folder may be on a volume that is not mounted.
func Run(ctx context.Context, cfg Config, hooks Hooks) error {
	if err := cfg.validate(); err != nil {
		return err
	}
	if _, err := os.Stat(cfg.StateDir); errors.Is(err, fs.ErrNotExist) {
		return missingIdentity(cfg)
	}
	lock := flock.New(cfg.statePath(lockFile))
	waiting, stopWaiting := context.WithTimeout(context.WithoutCancel(ctx), time.Second) // `status` may be testing the lock
	defer stopWaiting()
	if _, err := lock.TryLockContext(waiting, 10*time.Millisecond); errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("another relay is running from %s", cfg.StateDir)
	} else if err != nil {
		return err
	}
	defer lock.Close()

	d := &daemon{cfg: cfg, hooks: hooks, log: cmp.Or(hooks.Logger, slog.New(slog.DiscardHandler))}
	d.warned.Interval, d.claimChanged = time.Minute, make(chan struct{}, 1)
	var err error
	d.setup, err = prepare(cfg)
	if err != nil {
		return err
	}
	if err := config.SyncFound(append(config.Tree(cfg.StateDir), cfg.FamilyKey, cfg.Network)...); err != nil {
		d.warn("cannot make its files outlast a power cut", err)
	}
	for _, warning := range d.warnings {
		d.log.Warn(warning)
	}
	d.tracker, err = directory.NewTracker(directory.TrackerConfig{
		Authorities: d.network.Authorities, Epoch: d.network.Epoch, StateDir: cfg.StateDir, Logger: d.log, Dial: d.dialAuthority,
		Entries: d.network.Entries, LastResort: d.dialEntry,
	})
	if err != nil {
		return err
	}
	d.publisher = newPublisher(d.identity, d.tracker, d.dialAuthority, d.log)
	if cfg.Metrics != "" {
		address, stop, err := serveMetrics(cfg, d.status)
		if err != nil {
			return err
		}
		defer stop()
		d.unsavedMetrics = address
	}

	// These outlive ctx, since a draining relay still needs the consensus.
	background, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var workers sync.WaitGroup
	workers.Go(func() { _ = d.tracker.Run(background) })
	workers.Go(func() { d.publisher.run(background) })
	workers.Go(func() { d.watchClaim(background) })
	if cfg.Exit {
		workers.Go(func() { d.watchExit(background, cfg.AllowPrivate) })
	}
	err = errors.Join(d.loop(ctx), d.stopService())
	cancel()
	workers.Wait()
	d.account()
	return errors.Join(err, d.ledger.Close())
}
