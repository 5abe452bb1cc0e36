// Package page serves the network page: relays, weights, tiers and signatures, from
// public data alone. Each view is one response, with one script that keeps it current.
package page

import (
	"fmt"
	"hash/maphash"
	"net/http"
	"sync"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
)

// Epochs is how far back the page looks, the epoch in force included.
const Epochs = 96

// Directory says which consensus is in force. A *directory.Tracker is one.
type Directory interface {
	Current() *consensus.Document
	Now() time.Time
}

// Config is all that a page knows.
type Config struct {
	Network     string
	Authorities []consensus.Authority
	Directory   Directory
	// Archive returns an epoch's consensus. An error leaves a gap in the charts.
	Archive func(epoch uint64) (directory.Signed, error)

	// The rest is optional.

	// Explain gives the authorities' own word on a relay.
	Explain func(keys.ID) directory.Standing
	// Silent returns the listed relays that failed their last handshake.
	Silent func() []keys.ID
	// Unlisted returns relays that the authorities know of and do not list, by directory.Sighting.Matches.
	Unlisted func(text string) []directory.Sighting
	// Agreement says which authorities are missing, and what holds up the next consensus.
	Agreement func() Agreement
	// Names are a testnet's names for its relays and authorities.
	Names map[keys.ID]string
	// Live returns a testnet's recent traffic, oldest first.
	Live func() []Moment
}

// Page does no work and holds no history until it is visited.
type Page struct {
	cfg      Config
	visitors visitors

	mu     sync.Mutex
	latest *snapshot
}

// New returns a page.
func New(cfg Config) *Page {
	return &Page{cfg: cfg, visitors: visitors{seed: maphash.MakeSeed(), since: time.Now()}}
}

// Routes adds the page's views.
func (p *Page) Routes(mux *http.ServeMux) {
	mux.Handle("GET /{$}", p.handle(p.overview))
	mux.Handle("GET /relays", p.handle(p.list))
	mux.Handle("GET /relay/{key}", p.handle(p.relay))
}

func (p *Page) handle(show func(*present, *http.Request) view) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		protect(w.Header())
		if !p.visitors.admit(r.RemoteAddr) {
			w.Header().Set("Retry-After", "1")
			w.Header().Set("Refresh", "3")
			http.Error(w, "too many requests for the network page; it will try again in a moment", http.StatusTooManyRequests)
			return
		}
		var v view
		if s := p.snapshot(); s != nil {
			now := p.present(s)
			v = show(now, r)
			v.now = now
		} else {
			v = view{status: http.StatusServiceUnavailable, title: "No consensus yet", template: "founding", data: p.council()}
		}
		if err := p.write(w, r, v); err != nil {
			http.Error(w, fmt.Sprint("cannot draw the page: ", err), http.StatusInternalServerError)
		}
	}
}

// snapshot returns nil before the first consensus. The first visitor of an epoch
// builds it, and any others wait.
func (p *Page) snapshot() *snapshot {
	p.mu.Lock()
	defer p.mu.Unlock()
	if doc := p.cfg.Directory.Current(); doc != nil && (p.latest == nil || p.latest.Document != doc) {
		var held history
		if p.latest != nil {
			held = p.latest.history
		}
		p.latest = newSnapshot(p.cfg, doc, held.advance(p.cfg, doc))
	}
	return p.latest
}
