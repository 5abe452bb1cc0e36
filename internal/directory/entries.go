package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
)

// A restriction is a kind of network that reaches only some entries.
type restriction struct {
	ipv6      bool // it has only IPv6, or else only IPv4
	httpsOnly bool // it lets only port 443 through
}

var restrictions = [...]restriction{{false, false}, {true, false}, {false, true}, {true, true}}

func (r restriction) reaches(entry consensus.Relay) bool {
	const httpsPort = 443
	return slices.ContainsFunc([]netip.AddrPort{entry.Addr, entry.Addr6}, func(addr netip.AddrPort) bool {
		return addr.IsValid() && addr.Addr().Is6() == r.ipv6 && (!r.httpsOnly || addr.Port() == httpsPort)
	})
}

// pick returns the first n candidates, and then the first few more that it takes
// for every restriction to reach some number of those picked.
func pick(candidates []consensus.Relay, n, each int) (picked []consensus.Relay) {
	var reached [len(restrictions)]int
	for _, entry := range candidates {
		wanted, with := len(picked) < n, reached
		for i, r := range restrictions {
			if r.reaches(entry) {
				wanted = wanted || reached[i] < each
				with[i]++
			}
		}
		if wanted {
			picked, reached = append(picked, entry), with
		}
	}
	return picked
}

// byWeight returns doc's entries in the order of repeated draws by weight
// (Efraimidis and Spirakis, 2006).
func byWeight(doc *consensus.Document, random *rand.Rand) []consensus.Relay {
	type draw struct {
		relay int
		key   float64
	}
	var draws []draw
	for i := range doc.Relays {
		if weight := doc.Relays[i].Weight(consensus.Entry); weight > 0 {
			draws = append(draws, draw{i, random.ExpFloat64() / float64(weight)})
		}
	}
	slices.SortFunc(draws, func(a, b draw) int { return cmp.Compare(a.key, b.key) })
	entries := make([]consensus.Relay, len(draws))
	for i, d := range draws {
		entries[i] = doc.Relays[d.relay]
	}
	return entries
}

// StartingEntries draws the entries for a network file: by weight, and with a few
// for clients that have only IPv6 or only port 443.
func StartingEntries(doc *consensus.Document, random *rand.Rand) []consensus.Relay {
	const count, forEachRestriction = 32, 4
	return pick(byWeight(doc, random), count, forEachRestriction)
}

// RestrictedSpares draws, by weight, the entries that a client must add to those that it
// holds so that every restriction reaches two. What the client can reach has no part in it.
func RestrictedSpares(doc *consensus.Document, draw func(fits func(*consensus.Relay) bool) (consensus.Relay, error), held []consensus.Relay) (drawn []consensus.Relay) {
	const forEachRestriction = 2
	for _, r := range slices.Backward(restrictions[:]) { // the narrowest first, whose entries serve others too
		reached := slices.DeleteFunc(slices.Concat(held, drawn), func(entry consensus.Relay) bool { return !r.reaches(entry) })
		fits := func(entry *consensus.Relay) bool {
			return r.reaches(*entry) && !slices.ContainsFunc(reached, func(other consensus.Relay) bool { return other.ID == entry.ID })
		}
		for len(reached) < forEachRestriction {
			entry, err := draw(fits)
			if err != nil {
				break
			}
			drawn, reached = append(drawn, entry), append(reached, entry)
		}
	}
	return drawn
}

// Renew returns a network file with the authorities of the consensus in force, and with entries from it.
// It asks the old file's entries if none of its authorities has a timely one, since they may all have moved.
func Renew(ctx context.Context, old network.File, lastResort EntryDialer) (network.File, error) {
	return RenewThrough(ctx, old, nil, lastResort)
}

// networkFile needs a consensus in force.
func (t *Tracker) networkFile() (network.File, error) {
	inForce := t.inForce(t.view.Load())
	doc := inForce.Document
	entries := StartingEntries(doc, newRandom())
	if len(entries) == 0 {
		return network.File{}, errors.New("the consensus lists no entry; `lanternpost authority status` says why")
	}
	roster := t.roster.Load()
	if i := slices.IndexFunc(roster.authorities, func(a consensus.Authority) bool { return a.Address == "" }); i >= 0 {
		return network.File{}, fmt.Errorf("the authorities have not agreed on an address for %s; try again in the next epoch, or give a quorum of them the same one", roster.authorities[i].ID)
	}
	if inForce.Header.Verify(roster.authorities) != nil && roster.Epoch > doc.Epoch { // entries serve this consensus first
		return network.File{}, fmt.Errorf("the change of authorities is not in force until epoch %d, and a file that names them would not work before; try again in that epoch", roster.Epoch)
	}
	return network.File{Authorities: roster.authorities, Epoch: max(roster.Epoch, doc.Epoch), Entries: entries}, nil
}
