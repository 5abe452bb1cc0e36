package relayd

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
)

const (
	// recheckEvery is how often a relay looks for a change of its address.
	recheckEvery = 15 * time.Second
	// republishAfter spaces out the reminders of a relay that is not listed.
	republishAfter = 10 * time.Second
)

// announcement is what the daemon wants the authorities to know.
type announcement struct {
	bound                netip.AddrPort
	address, address6    string
	onionKey             [32]byte
	bandwidth            int64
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
	var publishedAt time.Time // zero until current is published
	var publishedIn *consensus.Document
	var published netip.AddrPort
	for {
		changed, doc := p.tracker.Changed(), p.tracker.Current()
		address, err := findAddress(ctx, current.address, current.bound, p.tracker.Authorities())
		unlisted := doc == nil || doc != publishedIn && doc.Lookup(p.identity.ID()) == nil && !current.leaving
		if err == nil && (publishedAt.IsZero() || address != published || unlisted && time.Since(publishedAt) >= republishAfter) {
			publishedAt = time.Time{}
			err = p.publish(ctx, current, address)
			if err == nil {
				publishedAt, publishedIn, published = time.Now(), doc, address
			}
		}
		if ctx.Err() == nil {
			p.record(address, err)
		}
		select {
		case current = <-p.wanted:
			publishedAt = time.Time{}
		case <-changed:
		case <-time.After(recheckEvery):
		case <-ctx.Done():
			return
		}
	}
}

func (p *publisher) publish(ctx context.Context, a announcement, address netip.AddrPort) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	descriptor := directory.Descriptor{
		ID: p.identity.ID(), OnionKey: a.onionKey, Addr: address, Bandwidth: a.bandwidth,
		WillEnter: a.enter, WillExit: a.exit, Leaving: a.leaving,
	}
	descriptor.Addr6, _ = netip.ParseAddrPort(a.address6) // empty or valid
	if a.family != nil {
		descriptor.JoinFamily(a.family)
	}
	return directory.Publish(ctx, p.tracker.Authorities(), p.identity, descriptor, p.dial)
}

func (p *publisher) record(address netip.AddrPort, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case err != nil && p.problem == nil:
		p.log.Warn("cannot publish the descriptor; still trying, and `lanternpost status` says what to do", "error", err)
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
