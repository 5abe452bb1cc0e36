package inbox

import (
	"context"
	"slices"
	"strings"
	"time"
)

// A caller's settings may name a machine that has since left the inbox, and now runs a trial of a backup under the same keys.
// A trial has other machines, and is held or has an address of its own. Machines of an earlier release tell no address, and are not compared.

func (p *entrance) serves() bool { return !p.failed && len(p.Reaches) > 0 }

func (f *finder) hasAddress(p *entrance) bool {
	return p.Address == "" || f.address == "" || strings.EqualFold(p.Address, f.address)
}

// isOneStore compares two lists of peers. A change of machines leaves at least two, and a trial may run on one that the inbox has yet to remove.
func isOneStore(peers, others []string) bool {
	shared := 0
	for i := 0; i < len(peers) && shared < 2; i++ {
		shared += oneIf(slices.Contains(others, peers[i]))
	}
	return shared == 2
}

// likeTheInbox is the rank of a store that has the caller's address, and is not held.
const likeTheInbox = 3

// rankOf says how much like the caller's inbox a machine's store is, by the fresh answers, or -1 without any.
func (f *finder) rankOf(of *entrance) int {
	some := func(is func(*entrance) bool) bool {
		return slices.ContainsFunc(f.places, func(p *entrance) bool {
			return is(p) && p.Address != "" && p.serves() && time.Since(p.answeredAt) < longestAsk && isOneStore(p.Peers, of.Peers)
		})
	}
	if !some(func(*entrance) bool { return true }) {
		return -1
	}
	return 2*oneIf(some(f.hasAddress)) + oneIf(!some(func(p *entrance) bool { return p.Held }))
}

// noteRivals follows an answer, and marks the machines of a store that is less like the caller's inbox than another.
// One that has run held or under another address while the inbox served stays a rival while the inbox is down.
func (f *finder) noteRivals(latest *entrance) {
	ranks, best := make([]int, len(f.places)), -1
	for i, p := range f.places {
		ranks[i] = f.rankOf(p)
		best = max(best, ranks[i])
	}
	for i, p := range f.places {
		if ranks[i] >= 0 && ranks[i] < likeTheInbox && latest.Address != "" && f.isSurelyInbox(latest) && !isOneStore(latest.Peers, p.Peers) {
			p.shunned = p.Peers
		}
		isRival := ranks[i] >= 0 && ranks[i] < best || isOneStore(p.shunned, p.Peers) && (!f.hasAddress(p) || ranks[i] >= 0 && ranks[i] < likeTheInbox)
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
	f.settling.Do(func() { time.AfterFunc(leastSilence, f.settle) })
	select {
	case <-f.settled.Done():
	case <-ctx.Done():
	}
}
