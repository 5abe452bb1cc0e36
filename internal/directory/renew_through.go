package directory

import (
	"cmp"
	"context"
	"slices"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
)

// RenewThrough is Renew for one who has ways of their own to some authorities. Those may work from
// here alone, so the new file has the signed address instead, or the old one if only that is public.
func RenewThrough(ctx context.Context, old network.File, ways []consensus.Authority, lastResort EntryDialer) (network.File, error) {
	asked, own := slices.Clone(old.Authorities), consensus.RosterOf(0, ways)
	for i, known := range asked {
		asked[i].Address = cmp.Or(own.Lookup(known.ID).Address, known.Address)
	}
	tracker, doc, err := Ask(ctx, TrackerConfig{Authorities: asked, Epoch: old.Epoch, Entries: old.Entries, LastResort: lastResort})
	if err != nil {
		return network.File{}, err
	}
	tracker.CheckAddresses(ctx)
	file, err := tracker.networkFile()
	for i, named := range file.Authorities {
		filed, signed := consensus.RosterOf(0, old.Authorities).Lookup(named.ID).Address, doc.Roster(consensus.Roster{}).Lookup(named.ID).Address
		switch {
		case named.Address != own.Lookup(named.ID).Address || named.Address == filed:
		case filed == "" || network.IsPrivate(filed) || tracker.isPublic(ctx, signed):
			file.Authorities[i].Address = cmp.Or(signed, filed, named.Address)
		default:
			file.Authorities[i].Address = filed
		}
	}
	return file, err
}
