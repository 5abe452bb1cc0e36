package directory

import (
	"context"
	"crypto/rand"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
)

// An authority that is up proves its key within this time.
const addressPatience = 3 * time.Second

// CheckAddresses chooses between the address that the network file gives an authority and the signed one, where
// they differ and no move is on record. The file may know a better way, or be from before a move that came ahead of
// the founding, or while the authority was no member. So an address that fails gives way to one that works.
func (t *Tracker) CheckAddresses(ctx context.Context) {
	newest := t.view.Load().newest().document()
	if newest == nil {
		return
	}
	// A file that was renewed after the last handover overrules it in the roster, so ask the document.
	signed, known, given := newest.Roster(consensus.Roster{}), t.roster.Load(), t.signers(nil)
	next := roster{known.Roster, slices.Clone(known.authorities)}
	var checking sync.WaitGroup
	for i, member := range known.Members {
		used, other := &next.authorities[i], signed.Lookup(member.ID).Authority
		filed := addressBy(given, member)
		if other.Address == filed || other.Address == "" {
			continue
		}
		if *used == other {
			other.Address = filed
		}
		checking.Go(func() {
			if t.answers(ctx, *used) || !t.answers(ctx, other) {
				return
			}
			// An inside address may work from here alone, and a renewed file would hand it to everyone.
			if other.Address == filed || network.IsPrivate(filed) || t.isPublic(ctx, other.Address) {
				*used = other
			}
		})
	}
	checking.Wait()
	t.roster.CompareAndSwap(known, &next)
}

// answers reports whether an authority proves its key at an address.
func (t *Tracker) answers(ctx context.Context, authority consensus.Authority) bool {
	ctx, cancel := context.WithTimeout(ctx, addressPatience)
	defer cancel()
	var own nonce
	rand.Read(own[:])
	challenge := challengeFor([]nonce{own})
	signed := t.askTime(ctx, authority, challenge)
	return signed != nil && signed.answers(challenge)
}

// isPublic reports whether the host of a host:port leads only to the public Internet.
func (t *Tracker) isPublic(ctx context.Context, address string) bool {
	host, _, _ := net.SplitHostPort(address)
	found, err := t.lookup(ctx, "ip", host)
	return err == nil && !slices.ContainsFunc(found, func(addr netip.Addr) bool { return !network.Public(addr) })
}
