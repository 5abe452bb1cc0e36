package relayd

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/program"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/relay/quota"
	"lanternpost/internal/transport/tcp"
)

var errNetworkChanged = errors.New("changing the network file needs a restart")

// daemon belongs to the goroutine that runs loop, but for what mu guards.
type daemon struct {
	setup
	cfg       Config
	hooks     Hooks
	log       *slog.Logger
	tracker   *directory.Tracker
	publisher *publisher
	exit      exitWatch
	troubles  troubles
	bound     netip.AddrPort // where the relay listens, or last did
	warned    rate.Sometimes

	// carries is the rate of the relay's lowered claim, or 0.
	carries      atomic.Int64
	claimChanged chan struct{}

	// What the disk has yet to take: the address that ReadStatus looks for, and the first onion key.
	unsavedMetrics string
	unsavedKey     bool
	keysFollowed   *consensus.Document // the last by which the onion keys were kept

	// directory counts the traffic with authorities.
	directory traffic
	// booked is the traffic already in the ledger: the directory's, and the current service's.
	bookedDirectory, bookedService bytesMoved

	// Only loop writes these, so it reads them without the lock.
	mu      sync.Mutex
	service *service // nil while the quota is spent
	plan    quota.Plan
}

// loop keeps the relay in step with the consensus, the quota and the
// configuration. Idle, it wakes twice a minute and once an epoch.
func (d *daemon) loop(ctx context.Context) error {
	d.bound, _ = parseListen(d.cfg.Listen)
	for stopRequested, ready := ctx.Done(), d.hooks.Ready; ; ready = nil {
		changed := d.tracker.Changed()
		if err := d.step(ctx.Err() != nil); err != nil {
			return err
		}
		if ready != nil {
			ready()
		}
		var ended <-chan struct{}
		if d.service != nil {
			ended = d.service.ended
		} else if ctx.Err() != nil {
			return nil
		}
		select {
		case <-changed:
		case <-d.claimChanged:
		case <-time.After(d.plan.CheckIn):
		case next := <-d.hooks.Reload:
			d.reload(next)
		case <-stopRequested:
			stopRequested = nil
		case <-ended:
			if err := d.stopService(); err != nil {
				return err
			}
		}
	}
}

func (d *daemon) step(stopping bool) error {
	d.replan()
	d.status() // which notes when work is turned away
	// A relay whose disk is full carries on with what it holds.
	if err := d.rotateOnionKeys(); err != nil {
		d.warn("cannot save a new onion key", err)
	}
	if err := d.saveMetricsAddress(); err != nil {
		d.warn("cannot tell "+program.Command("status")+" where to ask", err)
	}

	var err error
	switch wanted := !stopping && d.plan.Phase < quota.Closing; {
	case wanted && d.service == nil:
		err = d.startService()
	case d.plan.Phase >= quota.Spent:
		err = d.stopService()
	case d.service == nil:
	case wanted:
		d.service.resume(d.log)
	case stopping:
		d.service.drain(time.Duration(d.cfg.Drain), d.log)
	default:
		d.service.drain(untilSpent, d.log)
	}
	if err != nil {
		return err
	}
	if d.service != nil {
		d.service.adjust(d.plan.Rate, d.onionKeys)
	}
	d.publisher.want(d.announcement())
	return nil
}

// warn logs a lasting problem once a minute at most.
func (d *daemon) warn(message string, err error) {
	d.troubles.note("it has failed to write to `state_dir`; free some space there, and see the log", time.Now())
	d.warned.Do(func() { d.log.Warn(message, "error", err) })
}

// account books new traffic in the ledger.
func (d *daemon) account() {
	book := func(total bytesMoved, booked *bytesMoved) {
		d.ledger.In += total.in - booked.in
		d.ledger.Out += total.out - booked.out
		*booked = total
	}
	book(d.directory.total(), &d.bookedDirectory)
	if d.service != nil {
		book(d.service.moved(), &d.bookedService)
	}
}

func (d *daemon) replan() {
	d.account()
	now := d.tracker.Now()
	if d.tracker.Timely() { // or this machine's clock alone could renew the allowance
		d.ledger.Advance(d.cfg.Quota, now)
	}
	plan, err := d.ledger.Plan(d.cfg.Quota, now, int64(d.cfg.Bandwidth))
	if err != nil {
		d.warn("cannot record the quota's use", err)
	}
	if plan.Phase != d.plan.Phase {
		d.log.Info("quota", "phase", plan.Phase, "used", config.Size(plan.Used).String(), "reset", plan.ResetAt)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.plan = plan
}

func (d *daemon) rotateOnionKeys() error {
	doc := d.tracker.Current()
	next := d.onionKeys.acrossSkip(d.keysFollowed, doc).next(doc, d.identity.ID(), d.tracker.Now(), freshSecret())
	if len(d.onionKeys) == 0 { // a key that a restart would lose is better than none
		d.onionKeys, d.unsavedKey = next, true
	}
	if !slices.Equal(next, d.onionKeys) || d.unsavedKey {
		if err := next.save(d.cfg.statePath(onionFile)); err != nil {
			return err
		}
	}
	d.onionKeys, d.unsavedKey, d.keysFollowed = next, false, doc
	return nil
}

func (d *daemon) saveMetricsAddress() error {
	if d.unsavedMetrics == "" {
		return nil
	}
	if err := config.WriteAtomic(d.cfg.statePath(metricsFile), []byte(d.unsavedMetrics+"\n"), 0o644); err != nil {
		return err
	}
	d.unsavedMetrics = ""
	return nil
}

func (d *daemon) startService() error {
	service, err := startService(d.cfg, d.setup, d.hooks, d.tracker, d.plan.Rate)
	if err != nil {
		return err
	}
	d.log.Info("relay started", "id", d.identity.ID(), "listen", service.bound,
		"bandwidth", config.Rate(d.plan.Rate).String(), "memory", config.Size(d.limits.memory).String())
	d.firstRun, d.bound = false, service.bound
	d.setService(service)
	return nil
}

func (d *daemon) stopService() error {
	if d.service == nil {
		return nil
	}
	err := d.service.stop()
	d.account()
	d.setService(nil)
	d.log.Info("relay stopped")
	return err
}

func (d *daemon) setService(s *service) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.service, d.bookedService = s, bytesMoved{}
}

// announcement never says Leaving for a stop, which may be a restart.
func (d *daemon) announcement() announcement {
	return announcement{
		bound:   d.bound,
		address: d.cfg.Address, address6: d.cfg.Address6, enter: d.cfg.Entry, exit: d.cfg.Exit, family: d.family,
		onionKey:  d.onionKeys[len(d.onionKeys)-1].public(),
		bandwidth: d.plan.Rate,
		carries:   d.carries.Load(),
		leaving:   d.plan.Phase >= quota.Leaving,
	}
}

func (d *daemon) reload(next Config) {
	err := d.cfg.checkReload(next)
	var prepared setup
	if err == nil {
		prepared, err = prepare(next)
	}
	if err == nil && !slices.Equal(prepared.network.Authorities, d.network.Authorities) {
		err = errNetworkChanged
	}
	if d.hooks.Reloaded != nil {
		defer d.hooks.Reloaded(err)
	}
	if err != nil {
		d.log.Error("reload refused; nothing was changed", "error", err)
		return
	}
	d.cfg, d.family = next, prepared.family
	d.log.Info("reloaded", "bandwidth", next.Bandwidth.String(), "quota", next.Quota.Monthly.String())
}

func (d *daemon) dialAuthority(ctx context.Context, network, address string) (net.Conn, error) {
	dial := d.hooks.Dial
	if dial == nil {
		dial = tcp.Dial
	}
	conn, err := dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return d.directory.count(conn), nil
}
