package inbox

import (
	"context"
	"slices"
	"strings"
	"time"
)

// A caller's settings may name a machine that has since left the inbox, and now runs a trial of a backup under the same keys.
// A trial has begun with other machines, and is held or has an address of its own. Machines of an earlier release name no store, and are not compared.

func (p *entrance) serves() bool { return !p.failed && len(p.Reaches) > 0 }

func (f *finder) hasAddress(p *entrance) bool {
	return p.Address == "" || f.address == "" || strings.EqualFold(p.Address, f.address)
}

// rankOf says how much like the caller's inbox a store is, by its machines' fresh answers, or -1 without any.
func (f *finder) rankOf(store string) int {
	some := func(is func(*entrance) bool) bool {
		return slices.ContainsFunc(f.places, func(p *entrance) bool {
			return p.Store == store && p.serves() && time.Since(p.answeredAt) < longestAsk && is(p)
		})
	}
	if store == "" || !some(func(*entrance) bool { return true }) {
		return -1
	}
	return 2*oneIf(some(f.hasAddress)) + oneIf(!some(func(p *entrance) bool { return p.Held }))
}

// noteRivals follows an answer, and marks the machines of a store that is less like the caller's inbox than another.
// One that has run under another address while the inbox served stays a rival while the inbox is down.
func (f *finder) noteRivals(latest *entrance) {
	ranks, best := map[string]int{}, -1
	for _, p := range f.places {
		if _, known := ranks[p.Store]; !known {
			ranks[p.Store] = f.rankOf(p.Store)
		}
		best = max(best, ranks[p.Store])
	}
	for _, p := range f.places {
		rank := ranks[p.Store]
		if rank >= 0 && rank < 2 && f.isSurelyInbox(latest) && latest.Store != "" {
			p.shunned = p.Store
		}
		isRival := rank >= 0 && rank < best || p.shunned != "" && p.shunned == p.Store && !f.hasAddress(p)
		if isRival && !p.rival {
			f.syncs = 0 // which may be the rival's
		}
		p.rival = isRival
	}
}

// isSurelyInbox needs a leader, since only that knows of a hold.
func (f *finder) isSurelyInbox(p *entrance) bool {
	return p.serves() && len(p.Leads) > 0 && !p.Held && f.hasAddress(p)
}

// noteIfSettled needs the inbox's own word, or else every machine's.
func (f *finder) noteIfSettled() {
	if f.address == "" || f.settled.Err() != nil {
		return
	}
	if slices.ContainsFunc(f.places, f.isSurelyInbox) || !slices.ContainsFunc(f.places, func(p *entrance) bool { return !p.failed && p.answeredAt.IsZero() }) {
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
