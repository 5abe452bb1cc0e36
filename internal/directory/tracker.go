// Package directory is how relays and clients deal with the authorities: it
// follows the consensus, hands it on to clients, and publishes descriptors.
// docs/directory.md describes the protocol.
package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
)

// ErrExpired means that a consensus ended more than MaxStaleness ago.
var ErrExpired = errors.New("the consensus has expired")

// An EntryDialer opens a stream to an entry for a tracker that is no client's. It lasts until ctx ends.
type EntryDialer func(ctx context.Context, t *Tracker, entry *consensus.Relay) (net.Conn, error)

// TrackerConfig describes a Tracker. Only Authorities is required.
type TrackerConfig struct {
	Authorities []consensus.Authority
	// Epoch is one in which those were the authorities, if that is known. Only later changes are followed.
	Epoch    uint64
	StateDir string // "" keeps everything in memory
	Logger   *slog.Logger
	// Dial connects to an authority.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Mirror makes this a client's tracker. It opens a stream to an entry, or for nil to
	// the client's own, which it may draw: the tracker is not Overdue then.
	Mirror func(ctx context.Context, entry *consensus.Relay) (net.Conn, error)
	// LastResort is for a tracker that gets no timely consensus from the authorities that it knows.
	LastResort EntryDialer
	// KeptEntries lists the entries that the client has drawn, best first.
	KeptEntries func() []keys.ID
	// Entries are to start from. With any, a client never contacts an authority.
	Entries []consensus.Relay
	// Clock is the local clock. Nil means time.Now.
	Clock func() time.Time
}

// Tracker follows the consensus. It is safe for concurrent use.
type Tracker struct {
	cfg    TrackerConfig
	client *http.Client
	lookup func(ctx context.Context, network, host string) ([]netip.Addr, error)
	fixed  bool

	roster    atomic.Pointer[roster]
	heard     sync.Map // from an authority's key to the address that it last gave
	view      atomic.Pointer[view]
	offset    atomic.Int64 // network time less local time
	lastError atomic.Pointer[error]
	outcome   atomic.Pointer[outcome]
	// canvassedAt is the network time at which entries last told all that they have.
	canvassedAt atomic.Pointer[time.Time]
	exposed     sync.Once

	mirroring atomic.Int32
	batches   timeBatches
	stems     stemStore

	// What CatchUp and InForce ask of Run.
	awaited     atomic.Bool
	wanted      atomic.Pointer[consensus.Header] // the newest that a relay has shown
	doubtsClock atomic.Bool
	moved       atomic.Bool // to another network, since the last canvass
	asked       chan struct{}

	proving   sync.Mutex // held to correct the offset, so that no correction is made twice
	mu        sync.Mutex // held to replace the view
	promotion *time.Timer
}

// NewTracker returns a tracker that holds what StateDir does. Run keeps it current.
func NewTracker(cfg TrackerConfig) (*Tracker, error) {
	if n := len(cfg.Authorities); n == 0 || n > consensus.MaxAuthorities {
		return nil, fmt.Errorf("directory: want 1 to %d authorities, not %d", consensus.MaxAuthorities, n)
	}
	t := newTracker(cfg)
	if err := t.loadDeparted(); err != nil {
		t.cfg.Logger.Warn("ignoring the saved exits that have left the consensus", "error", err)
	}
	if err := t.load(); err != nil {
		t.cfg.Logger.Warn("ignoring the saved consensus", "error", err)
	}
	t.loadStems()
	return t, nil
}

// Fixed returns a tracker that has doc in force for ever and admits every build.
func Fixed(doc *consensus.Document) *Tracker {
	t := newTracker(TrackerConfig{})
	t.fixed = true
	t.view.Store(&view{current: newEdition(Signed{Document: doc}), changed: make(chan struct{})})
	return t
}

func newTracker(cfg TrackerConfig) *Tracker {
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	if cfg.Clock == nil {
		cfg.Clock = time.Now
	}
	if cfg.KeptEntries == nil {
		cfg.KeptEntries = func() []keys.ID { return nil }
	}
	t := &Tracker{cfg: cfg, client: fetch.NewClient(cfg.Dial), lookup: net.DefaultResolver.LookupNetIP, asked: make(chan struct{}, 1)}
	t.roster.Store(&roster{consensus.RosterOf(cfg.Epoch, cfg.Authorities), cfg.Authorities})
	t.wanted.Store(new(consensus.Header))
	t.announce(outcome{})
	t.view.Store(&view{changed: make(chan struct{}), grown: make(chan struct{})})
	return t
}

// Now returns the network's time, which holds even if the local clock is wrong.
// It can jump, so do not time intervals with it.
func (t *Tracker) Now() time.Time {
	// Round drops the monotonic reading, which stands still while a device sleeps.
	return t.cfg.Clock().Round(0).Add(time.Duration(t.offset.Load()))
}

func (t *Tracker) inForce(v *view) *edition {
	if v.next != nil && !t.Now().Before(v.next.Document.Start) {
		return v.next
	}
	return v.current
}

// Current returns the consensus in force, or nil before the first. It takes no lock.
func (t *Tracker) Current() *consensus.Document { return t.inForce(t.view.Load()).document() }

// Changed returns a channel that closes when Current changes. Call it before Current.
func (t *Tracker) Changed() <-chan struct{} { return t.view.Load().changed }

// Wait returns the consensus in force, once there is one.
func (t *Tracker) Wait(ctx context.Context) (*consensus.Document, error) {
	return t.waitFor(ctx, 0)
}

func (t *Tracker) waitFor(ctx context.Context, epoch uint64) (*consensus.Document, error) {
	for {
		changed := t.Changed()
		if doc := t.Current(); doc != nil && doc.Epoch >= epoch {
			return doc, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			if cause := t.LastError(); cause != nil {
				return nil, fmt.Errorf("%w while waiting for the consensus: %w", ctx.Err(), cause)
			}
			return nil, ctx.Err()
		}
	}
}

// Stale reports whether the consensus in force has outlasted its epoch and the grace.
func (t *Tracker) Stale() bool {
	doc := t.Current()
	return doc != nil && !t.fixed && t.Now().After(end(doc).Add(Grace(doc.Length)))
}

// LastError returns why the last fetch failed, or nil if it worked.
func (t *Tracker) LastError() error {
	if err := t.lastError.Load(); err != nil {
		return *err
	}
	return nil
}

// Lookup finds a relay in the current, next or previous consensus, or one that was listed within LeaverMemory. It never blocks.
func (t *Tracker) Lookup(id keys.ID) *consensus.Relay {
	return t.find(func(doc *consensus.Document) *consensus.Relay { return doc.Lookup(id) })
}

// LookupLinkKey is Lookup by the key that a relay's links use.
func (t *Tracker) LookupLinkKey(key [32]byte) *consensus.Relay {
	ids := keys.WithLinkKey(key)
	return t.find(func(doc *consensus.Document) *consensus.Relay { return cmp.Or(doc.Lookup(ids[0]), doc.Lookup(ids[1])) })
}

func (t *Tracker) find(lookup func(*consensus.Document) *consensus.Relay) *consensus.Relay {
	v := t.view.Load()
	order := [...]*edition{v.current, v.next, v.previous}
	if t.inForce(v) == v.next {
		order[0], order[1] = v.next, v.current
	}
	for _, held := range order {
		if held != nil {
			if relay := lookup(held.Document); relay != nil {
				return relay
			}
		}
	}
	for _, left := range v.leavers {
		if relay := lookup(left.lines); relay != nil && t.Now().Before(left.until) {
			return relay
		}
	}
	return nil
}

// Admit reports whether a relay may take a build that names epoch. If not, it returns
// the signed header of the consensus in force, for CatchUp. It never blocks.
func (t *Tracker) Admit(epoch uint64) (header []byte, ok bool) {
	v := t.view.Load()
	current, now := t.inForce(v), t.Now()
	if current == nil || t.fixed {
		return nil, true
	}
	doc := current.Document
	grace := Grace(doc.Length) - clockTolerance(doc.Length)
	switch {
	case epoch > doc.Epoch: // unless the next one is known to be far off, it is this relay that is behind
		ok = v.next == nil || !now.Add(grace).Before(v.next.Document.Start)
	case epoch == doc.Epoch:
		ok = !expired(doc, now)
	case epoch == doc.Epoch-1, v.holding(epoch) != nil && v.holding(epoch).Document.Hash() == doc.Parent:
		ok = now.Before(doc.Start.Add(grace))
	}
	if ok {
		return nil, true
	}
	return current.header, false
}

// CatchUp takes the header that a relay refused a build with, and returns once
// the build is worth repeating. It needs Run.
//
// A header never brings an epoch into force early. If it did, a hostile relay
// could move a client to an epoch that only hostile relays accept. Nor does a
// header alone send a client past its entry, or a hostile exit could match its
// refusal with the address that turns up elsewhere.
func (t *Tracker) CatchUp(ctx context.Context, signedHeader []byte) error {
	header, err := consensus.DecodeSignedHeader(signedHeader)
	if err != nil {
		return err
	}
	if held := t.view.Load().holding(header.Epoch); held == nil || held.Header.Hash() != header.Hash() {
		if err := header.Verify(t.Authorities()); err != nil {
			return err
		}
	}
	doc := t.Current()
	if doc != nil && header.Epoch < doc.Epoch { // it may be this clock that is ahead
		t.doubtsClock.Store(true)
		t.Refresh()
		return sleep(ctx, min(doc.Start.Sub(t.Now()), Grace(doc.Length)))
	}
	for seen := t.wanted.Load(); seen.Epoch < header.Epoch; seen = t.wanted.Load() {
		if t.wanted.CompareAndSwap(seen, &header.Header) {
			t.Refresh()
		}
	}
	if doc, err = t.waitFor(ctx, header.Epoch); err == nil && expired(doc, t.Now()) {
		return ErrExpired
	}
	return err
}

// NetworkChanged is Refresh for a client that may have moved. It will ask other entries than it did on
// the last network, which could otherwise recognise it by them.
func (t *Tracker) NetworkChanged() {
	t.moved.Store(true)
	t.Refresh()
}

// Refresh makes Run look at the clock again, as it should after sleep.
func (t *Tracker) Refresh() {
	select {
	case t.asked <- struct{}{}:
	default:
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
