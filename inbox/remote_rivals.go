package inbox

import (
	"context"
	"slices"
	"strings"
	"time"
)

// A caller's settings may name a machine that has since left the inbox, and now runs a trial of a backup under the same keys.
// A trial has other peers, and is held or has an address of its own.

// store names the machines that tell of one map.
func (r routes) store() string { return strings.Join(r.Peers, ",") }

func (p *entrance) serves() bool { return !p.failed && len(p.Reaches) > 0 }

// rankStores returns how much like the caller's inbox each store is, of which some machine serves.
func (f *finder) rankStores() (ranks map[string]int) {
	ranks = map[string]int{}
	for _, p := range f.places {
		if p.serves() {
			ofStore := func(is func(*entrance) bool) bool {
				return slices.ContainsFunc(f.places, func(other *entrance) bool { return other.serves() && other.store() == p.store() && is(other) })
			}
			ranks[p.store()] = 2*oneIf(ofStore(f.hasAddress)) + oneIf(!ofStore(func(other *entrance) bool { return other.Held }))
		}
	}
	return ranks
}

// hasAddress holds for a machine of an earlier release too, which tells none.
func (f *finder) hasAddress(p *entrance) bool {
	return p.Address == "" || f.address == "" || strings.EqualFold(p.Address, f.address)
}

// noteRivals marks the machines of a store that is less like the caller's inbox than another.
// One with another address stays a rival while the inbox is down.
func (f *finder) noteRivals() {
	ranks, best := f.rankStores(), 0
	for _, rank := range ranks {
		best = max(best, rank)
	}
	for _, p := range f.places {
		rank, isRanked := ranks[p.store()]
		hasRejoined := slices.ContainsFunc(f.places, func(other *entrance) bool { return !other.rival && other.serves() && other.store() == p.store() })
		isRival := isRanked && rank < best || p.rival && !f.hasAddress(p) && !hasRejoined
		if isRival && !p.rival {
			f.syncs = 0 // which may be the rival's
		}
		p.rival = isRival
	}
}

// noteIfSettled needs a leader's word that its store is not held, or else every machine's.
func (f *finder) noteIfSettled() {
	if f.address == "" || f.settled.Err() != nil {
		return
	}
	if slices.ContainsFunc(f.places, func(p *entrance) bool { return p.serves() && len(p.Leads) > 0 && !p.Held && f.hasAddress(p) }) ||
		!slices.ContainsFunc(f.places, func(p *entrance) bool { return !p.failed && p.answeredAt.IsZero() }) {
		f.settle()
	}
}

// awaitSettled keeps a Remote's first calls from a rival whose answer is only the quickest.
func (f *finder) awaitSettled(ctx context.Context) {
	if f.address == "" || f.settled.Err() != nil {
		return
	}
	select {
	case <-f.settled.Done():
	case <-ctx.Done():
	case <-time.After(leastSilence):
		f.settle()
	}
}
