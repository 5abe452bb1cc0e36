package directory

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/directory/consensus"
)

var (
	errNothingNewer = errors.New("no newer consensus has been published")
	errUnprovedTime = errors.New("this clock disagrees with the network's, and too few authorities told the time")
)

const (
	// lastResortAfter is how long silent authorities are asked in turn before a last resort is.
	lastResortAfter = 5 * time.Second
	// everyAuthorityAfter is how long Ask waits for a consensus before it asks all of them at once, and the entries too.
	// A caller with little time waits only a third of that time.
	everyAuthorityAfter = 15 * time.Second
)

// follower is Run's own state.
type follower struct {
	*Tracker
	random     *rand.Rand
	authority  int               // the one to ask first, modulo their number
	others     []consensus.Relay // the entries to ask after the client's own, in order
	epoch      uint64            // the newest held, which due and since are for
	due        time.Time         // network time
	since      time.Time         // when the first fetch of the next epoch began
	fetchedAt  time.Time         // when the last one did
	retryAt    time.Time
	urgent     uint64 // the wanted epoch that retryAt allows for
	provedAt   time.Time
	resortedAt time.Time // when entries were last asked in place of the authorities
	compared   time.Time // when the entry was last asked only for its clock
	saved      savedState

	savedDeparted []departure

	steady, local time.Time // the monotonic and the local clock, read together
}

// Run follows the consensus until ctx ends, and then returns nil.
func (t *Tracker) Run(ctx context.Context) error {
	if t.fixed {
		<-ctx.Done()
		return nil
	}
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { t.followStems(ctx) })
	t.followUntil(ctx, func() bool { return false })
	return nil
}

func newRandom() *rand.Rand { return rand.New(rand.NewChaCha8(crypt.NewSecret())) }

func (t *Tracker) followUntil(ctx context.Context, done func() bool) {
	f := follower{Tracker: t, random: newRandom(), saved: t.state(t.view.Load())}
	f.authority = f.random.Int()
	if t.cfg.Mirror == nil && t.Current() != nil { // nothing has vouched for the clock since it was saved
		t.doubtsClock.Store(true)
	}
	for changed := t.Changed(); ctx.Err() == nil && !done(); changed = t.Changed() {
		wait := f.step(ctx)
		f.save(ctx)
		if wait <= 0 {
			continue
		}
		select {
		case <-time.After(min(wait, time.Minute)): // timers stand still while a device sleeps
		case <-changed:
		case <-t.asked:
			if f.epoch > 0 && f.wanted.Load().Epoch > f.urgent {
				f.urgent, f.since, f.retryAt = f.wanted.Load().Epoch, time.Time{}, time.Time{}
			}
		case <-ctx.Done():
		}
	}
}

// Ask runs a new tracker until it has a consensus. The tracker is nil only if cfg is wrong.
func Ask(ctx context.Context, cfg TrackerConfig) (*Tracker, *consensus.Document, error) {
	tracker, err := NewTracker(cfg)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { tracker.followUntil(ctx, func() bool { return tracker.Current() != nil }) })
	wait := everyAuthorityAfter
	if deadline, limited := ctx.Deadline(); limited {
		wait = min(wait, time.Until(deadline)/3)
	}
	for _, ask := range []func(context.Context){tracker.askEveryAuthority, tracker.askLastResort} {
		running.Go(func() { // those that are silent must not use up the time, if any still answers
			if sleep(ctx, wait) == nil {
				ask(ctx)
			}
		})
	}
	if _, err := tracker.Wait(ctx); err != nil {
		return tracker, nil, err
	}
	if !tracker.Timely() { // it may be from one authority or entry that is behind
		tracker.askEveryAuthority(ctx)
	}
	if !tracker.Timely() {
		tracker.askLastResort(ctx)
	}
	return tracker, tracker.Current(), nil
}

func (t *Tracker) askLastResort(ctx context.Context) {
	if t.cfg.LastResort != nil {
		f := t.asker()
		f.canvass(ctx, f.candidates())
	}
}

// asker returns a follower for one round of questions, beside the one that runs.
func (t *Tracker) asker() *follower {
	return &follower{Tracker: t, random: newRandom(), epoch: t.view.Load().newestEpoch()}
}

// askEveryAuthority asks them all at once, until the consensus is timely or each has had its turn.
func (t *Tracker) askEveryAuthority(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var asking sync.WaitGroup
	for _, authority := range t.Authorities() {
		asking.Go(func() {
			if t.asker().askAt(ctx, []string{authority.Address}, 0) == nil && t.Timely() {
				cancel()
			}
		})
	}
	asking.Wait()
}

// step does what is due, and returns how long until more is.
func (f *follower) step(ctx context.Context) time.Duration {
	f.watchSteps()
	f.promote()
	v := f.view.Load()
	if newest := v.newest().document(); newest != nil && newest.Epoch != f.epoch {
		f.epoch, f.due = newest.Epoch, fetchTime(newest, f.cfg.Mirror != nil, f.random.Float64())
		f.since, f.retryAt = time.Time{}, time.Time{}
	}
	awaited := f.awaited.Swap(false)
	if f.Current() == nil || f.Overdue() {
		const leastPause = time.Second
		if soon := f.fetchedAt.Add(leastPause); awaited && soon.Before(f.retryAt) {
			f.retryAt = soon
		}
		return f.fetchWhenAllowed(ctx)
	}
	f.announce(outcome{})

	// A relay says that the next epoch is in force, and this clock says that it is not.
	early := v.next != nil && f.wanted.Load().Epoch >= v.next.Document.Epoch
	if doubts := f.doubtsClock.Swap(false) || early; doubts && f.cfg.Mirror == nil {
		f.proveTime(ctx, authoritySource{tracker: f.Tracker})
	} else if doubts && time.Since(f.compared) >= Grace(f.length()) {
		_ = f.askEntries(ctx, 0) // which checks the clock if theirs disagree
		f.compared = time.Now()
		return 0
	}
	if wait := f.due.Sub(f.Now()); wait > 0 && f.wanted.Load().Epoch <= f.epoch {
		if early {
			return min(wait, Grace(f.length()))
		}
		return wait
	}
	return f.fetchWhenAllowed(ctx)
}

// fetchWhenAllowed fetches, unless the last failure is too recent.
func (f *follower) fetchWhenAllowed(ctx context.Context) time.Duration {
	if wait := time.Until(f.retryAt); wait > 0 {
		return wait
	}
	f.fetchedAt = time.Now()
	if f.since.IsZero() {
		f.since = f.fetchedAt
	}
	err := f.fetch(ctx)
	if ctx.Err() != nil {
		return 0
	}
	f.lastError.Store(&err)
	f.announce(outcome{began: f.fetchedAt, err: err})
	if err != nil {
		f.cfg.Logger.Debug("no new consensus", "error", err)
		pause := clamp(time.Since(f.since)/8, 100*time.Millisecond, max(time.Second, f.length()/8))
		f.retryAt = f.fetchedAt.Add(pause/2 + time.Duration(f.random.Int64N(int64(pause))))
	}
	return 0
}

// length is the epoch's, or a guess before the first consensus.
func (f *follower) length() time.Duration {
	if newest := f.view.Load().newest(); newest != nil {
		return newest.Document.Length
	}
	return clamp(time.Since(f.since), 6*time.Second, time.Minute)
}

// patience is how long a source may keep silent.
func (f *follower) patience() time.Duration {
	return clamp(f.length()/2, 1500*time.Millisecond, 10*time.Second)
}

func (f *follower) tolerance() time.Duration { return clockTolerance(f.length()) }

// lacking reports whether there is reason to think that a newer consensus is in force.
func (f *follower) lacking() bool {
	doc, newest, wanted := f.Current(), f.view.Load().newestEpoch(), f.wanted.Load()
	// An epoch is signed only after the one before has started, whatever this clock says.
	return doc == nil || f.untimely(doc) || wanted.Epoch > newest+1 || wanted.Epoch > newest && !wanted.Start.After(f.Now())
}

func (f *follower) fetch(ctx context.Context) error {
	hold := min(Lead(f.length())/2, 5*time.Second)
	switch {
	case f.epoch == 0:
		hold = min(time.Since(f.since), maxHold)
	case f.wanted.Load().Epoch > f.epoch, f.cfg.Mirror != nil && f.lacking():
		hold = 0
	}
	if f.cfg.Mirror != nil {
		return f.askEntries(ctx, hold)
	}
	err := f.askAuthorities(ctx, hold)
	if err != nil && !errors.Is(err, errNothingNewer) && f.hasLastResort() {
		// The authorities may all have been replaced meanwhile. A newer consensus names their successors.
		f.resortedAt = time.Now()
		if c := f.canvass(ctx, f.candidates()); c.heard && c.err == nil {
			return nil
		}
	}
	return err
}

func (f *follower) hasLastResort() bool {
	return f.cfg.LastResort != nil && f.mayAskEntries() && len(f.candidates()) > 0
}

// mayAskEntries reports whether the tracker has no consensus, or a late one and has not asked
// them for half an epoch. It may not ask more often, since during an outage all relays do.
func (f *follower) mayAskEntries() bool {
	doc := f.Current()
	return doc == nil || Late(doc, f.Now()) > 0 && time.Since(f.resortedAt) >= doc.Length/2
}

func (f *follower) askAuthorities(ctx context.Context, hold time.Duration) error {
	var known []string
	for _, authority := range f.Authorities() {
		known = append(known, authority.Address)
	}
	err := f.askAt(ctx, known, hold)
	if moved := f.heardAddresses(); err != nil && !errors.Is(err, errNothingNewer) && len(moved) > 0 {
		return f.askAt(ctx, moved, hold)
	}
	return err
}

func (f *follower) askAt(ctx context.Context, addresses []string, hold time.Duration) (err error) {
	began := time.Now()
	for range addresses {
		f.authority %= len(addresses)
		address := addresses[f.authority]
		r := f.query(ctx, authoritySource{f.Tracker, address}, query{have: f.epoch, hold: hold, patience: f.patience()})
		err = f.take(ctx, r)
		if errors.Is(err, errUnprovedTime) {
			err = f.keep(r.update)
		}
		if err == nil {
			return nil
		}
		f.authority++
		if errors.Is(err, errNothingNewer) && f.wanted.Load().Epoch <= f.epoch {
			return err
		}
		err = fmt.Errorf("authority at %s: %w", address, err)
		if time.Since(began) > lastResortAfter && f.hasLastResort() {
			break // the next round begins with the rest
		}
	}
	return err
}

// take returns nil if a reply had a newer consensus. It keeps none unless the time is
// known: from two clocks that agree, or from the authorities.
func (f *follower) take(ctx context.Context, r reply) error {
	if r.err != nil {
		return r.err
	}
	clock := r.clock.Add(-time.Duration(f.offset.Load()))
	agrees := !clock.Before(r.sent.Add(-f.tolerance())) && !clock.After(r.received.Add(f.tolerance()))
	if !agrees && !f.proveTime(ctx, r.from) {
		return errUnprovedTime
	}
	return f.keep(r.update)
}

func (f *follower) keep(u update) error {
	if err := f.applyUpdate(u, fetched); err != nil {
		f.cfg.Logger.Warn("refused a consensus", "error", err)
		return err
	}
	if f.view.Load().newestEpoch() == f.epoch {
		return errNothingNewer
	}
	return nil
}
