package relayd

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/program"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/fetch"
)

const (
	// recheckEvery is how often a relay looks for a change of its address.
	recheckEvery = 15 * time.Second
	// A relay repeats its descriptor four times an epoch, within these limits, for any authority that has missed or lost it.
	leastRepeatGap, mostRepeatGap = 10 * time.Second, 10 * time.Minute
	// urgentRepeatGap is the most while the relay is not listed, or the authorities may be waiting for it.
	urgentRepeatGap = time.Minute
	// A twin is reported for this many repeats, since two of them can fall between two of the twin's.
	twinRepeats = 2
	// A new descriptor gets publishLimit to reach a quorum, and a repeat gets repeatLimit.
	publishLimit, repeatLimit = time.Minute, 5 * time.Second
)

// announcement is what the daemon wants the authorities to know.
type announcement struct {
	bound                netip.AddrPort
	address, address6    string
	onionKey             [32]byte
	bandwidth, carries   int64
	enter, exit, leaving bool
	family               *keys.Identity
}

// like ignores the small rises in bandwidth that pacing a quota makes all the time.
func (a announcement) like(old announcement) bool {
	if a.bandwidth > old.bandwidth && a.bandwidth < old.bandwidth+old.bandwidth/20 {
		a.bandwidth = old.bandwidth
	}
	return a == old
}

// publisher keeps the authorities' copy of the descriptor current.
type publisher struct {
	identity *keys.Identity
	tracker  *directory.Tracker
	dial     fetch.Dial
	log      *slog.Logger
	wanted   chan announcement // holds the newest alone

	last announcement // what want was last given; the daemon's goroutine owns it

	mu      sync.Mutex
	address netip.AddrPort // as last published, or tried
	problem error
	// twin is the address of another process with this identity, which has published between two of this one's repeats.
	twin        netip.AddrPort
	twinRepeats int // for which that still counts
}

func newPublisher(identity *keys.Identity, tracker *directory.Tracker, dial fetch.Dial, log *slog.Logger) *publisher {
	return &publisher{identity: identity, tracker: tracker, dial: dial, log: log, wanted: make(chan announcement, 1)}
}

func (p *publisher) want(a announcement) {
	if a.like(p.last) {
		return
	}
	p.last = a
	select {
	case <-p.wanted:
	default:
	}
	p.wanted <- a
}

func (p *publisher) run(ctx context.Context) {
	var current announcement
	select {
	case current = <-p.wanted:
	case <-ctx.Done():
		return
	}
	var published directory.Descriptor // zero until current is published
	var sentAt time.Time
	for {
		changed := p.tracker.Changed()
		address, err := findAddress(ctx, current.address, current.bound, p.tracker.Authorities())
		switch {
		case err != nil:
		case address != published.Addr:
			published, sentAt = p.describe(current, address), time.Now()
			if err = p.publish(ctx, published, publishLimit, func(directory.Descriptor) {}); err != nil {
				published = directory.Descriptor{}
			}
		case p.repeatDue(current, time.Since(sentAt)):
			sentAt = time.Now()
			// A quorum took it once, so only a refusal is this relay's problem.
			if failure := p.repeat(ctx, published); errors.Is(failure, directory.ErrRefused) {
				published, err = directory.Descriptor{}, failure
			}
		}
		if ctx.Err() == nil {
			p.record(address, err)
		}
		select {
		case current = <-p.wanted:
			published = directory.Descriptor{}
		case <-changed:
		case <-time.After(recheckEvery):
		case <-ctx.Done():
			return
		}
	}
}

// repeatDue reports whether it is time to repeat a descriptor that was last sent so long ago.
func (p *publisher) repeatDue(a announcement, age time.Duration) bool {
	doc := p.tracker.Current()
	if doc == nil {
		return age >= leastRepeatGap
	}
	listed, gap := doc.Lookup(p.identity.ID()) != nil, min(max(doc.Length/4, leastRepeatGap), mostRepeatGap)
	if !listed || p.tracker.Stale() {
		gap = min(gap, urgentRepeatGap)
	}
	return age >= gap && (listed || !a.leaving)
}

func (p *publisher) describe(a announcement, address netip.AddrPort) directory.Descriptor {
	descriptor := directory.Descriptor{
		ID: p.identity.ID(), OnionKey: a.onionKey, Addr: address, Bandwidth: a.bandwidth,
		WillEnter: a.enter, WillExit: a.exit, Leaving: a.leaving, Revision: directory.NewRevision(),
	}
	descriptor.Addr6, _ = netip.ParseAddrPort(a.address6) // empty or valid
	descriptor.SetCarries(a.carries)
	if a.family != nil {
		descriptor.JoinFamily(a.family)
	}
	return descriptor
}

func (p *publisher) publish(ctx context.Context, d directory.Descriptor, limit time.Duration, superseded func(directory.Descriptor)) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var checking sync.WaitGroup
	defer checking.Wait()
	checking.Go(func() { p.tracker.CheckAddresses(ctx) }) // for the next time, so that this one does not wait
	return directory.Republish(ctx, p.tracker.Authorities(), p.identity, d, p.dial, superseded)
}

// repeat publishes d again, and notes whether another process has published under the same identity meanwhile.
func (p *publisher) repeat(ctx context.Context, d directory.Descriptor) error {
	var twin atomic.Pointer[netip.AddrPort]
	err := p.publish(ctx, d, repeatLimit, func(held directory.Descriptor) {
		if held.Addr != d.Addr || held.OnionKey != d.OnionKey {
			twin.Store(&held.Addr)
		}
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	if twin.Load() == nil {
		p.twinRepeats = max(0, p.twinRepeats-1)
		return err
	}
	if p.twin = *twin.Load(); p.twinRepeats == 0 {
		p.log.Warn(twinProblem(p.twin))
	}
	p.twinRepeats = twinRepeats
	return err
}

func twinProblem(at netip.AddrPort) string {
	return "another process, at " + at.String() + ", has lately published under this relay's identity; the consensus can name only one of them, so stop the other"
}

// twinProblems returns a sentence if the relay seems to run twice.
func (p *publisher) twinProblems() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.twinRepeats == 0 {
		return nil
	}
	return []string{twinProblem(p.twin)}
}

func (p *publisher) record(address netip.AddrPort, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case err != nil && p.problem == nil:
		p.log.Warn("cannot publish the descriptor; still trying, and "+program.Command("status")+" says what to do", "error", err)
	case err == nil && (address != p.address || p.problem != nil):
		p.log.Info("published the descriptor", "address", address)
	}
	if address.IsValid() {
		p.address = address
	}
	p.problem = err
}

func (p *publisher) state() (address netip.AddrPort, problem error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.address, p.problem
}
