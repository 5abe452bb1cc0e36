package authority

import (
	"cmp"
	"fmt"
	"slices"

	"lanternpost/internal/authority/engine"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// An authority cannot always tell that its disk is old, and nor can a quorum of such
// authorities. Relays can: each shows the newest signed header that it holds. A header cannot
// be forged, so one relay is enough to keep the authorities from signing a second history.

// witness takes a signed header from anyone. It returns what the header claims, believed or not.
func (a *authority) witness(encoded []byte) shown {
	header, err := consensus.DecodeSignedHeader(encoded)
	if err != nil || !a.lacks(header.Header) {
		return shown{epoch: header.Epoch}
	}
	for {
		known := a.witnessed.Load()
		if known != nil && known.Epoch >= header.Epoch || !a.believes(header) || a.witnessed.CompareAndSwap(known, &header.Header) {
			return shown{header.Epoch, true}
		}
	}
}

// believes reports whether an honest authority signed a header, which it does only once the document is agreed. The members
// may have changed since the disk or the charter was written, so neither need have a quorum among the signers.
func (a *authority) believes(header consensus.SignedHeader) bool {
	state := a.agreed.value()
	return slices.ContainsFunc([][]keys.ID{{a.identity.ID()}, a.charter.memberKeys(), state.Members(), state.Terms.Members}, func(members []keys.ID) bool {
		return header.Signers(members) > consensus.Faulty(len(members))
	})
}

// lacks reports whether a header comes after all that this authority has agreed to. One that
// started earlier is of a history that the authorities gave up, and must not stop them now.
func (a *authority) lacks(header consensus.Header) bool {
	state := a.agreed.value()
	return header.Epoch > state.Weights.Epoch && (state.Latest() == nil || header.Start.After(state.Latest().Start))
}

// checkNewest returns the evidence that this authority's disk is old, if there is any.
func (a *authority) checkNewest() error {
	signed := a.notes.epoch.Load() // first, since it follows the state
	if newest := a.witnessed.Load(); newest != nil && a.lacks(*newest) {
		signed = max(signed, newest.Epoch)
	}
	if held := a.agreed.value().Weights.Epoch; signed > held {
		return fmt.Errorf("epoch %d was signed, but its disk ends at epoch %d; start an authority whose disk is newer", signed, held)
	}
	return nil
}

// checkHistory returns why this authority may not hold the newest consensus, if it may not.
func (a *authority) checkHistory() error {
	state := a.agreed.value()
	// A relay's header is witnessed before the relay counts as tried, so this comes before checkNewest.
	allTried, most := a.registry.vouchers(state.Latest(), state.Weights.Epoch, state.Skipped(), a.notes.found)
	if err := cmp.Or(a.checkNewest(), a.checkFounder()); err != nil {
		return err
	}
	switch {
	case allTried && (most || a.resumed.Load()):
		return nil
	case allTried && state.Step() > 0:
		return fmt.Errorf("%w, until most relays show it their consensus over UDP; if they are gone or have lost that, and you know that the disk is current, "+
			"run `lanternpost authority resume`", engine.ErrUnconfirmed)
	default:
		return fmt.Errorf("%w, until most relays have answered it over UDP", engine.ErrUnconfirmed)
	}
}

// knownBehind reports whether others have, or may well have, a newer state.
func (a *authority) knownBehind() bool { return !closed(a.log.Checked()) || a.checkNewest() != nil }

// upToDate reports whether this authority may hand out its consensus as the newest.
func (a *authority) upToDate() bool {
	if !a.confirmed.Load() && (closed(a.log.CaughtUp()) || a.checkHistory() == nil) {
		a.confirmed.Store(true)
	}
	return !a.knownBehind() && (a.confirmed.Load() || a.agreed.value().Latest() == nil)
}
