package engine

import (
	"bytes"
	"slices"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// Config.Peers only proposes who the members should be. Blocks are committed by the validators, who
// are the members that the state named one block earlier. Until the three agree, a member talks to all of them.

// Validators returns the members in force, who commit the next block, by ascending key.
func (l *Log) Validators() (ids []keys.ID) {
	newest := l.newest()
	if newest == nil {
		return sorted(l.cfg.Genesis.Members())
	}
	for _, validator := range newest.engine.NextValidators.Validators {
		ids = append(ids, keys.ID(validator.PubKey.Bytes()))
	}
	return sorted(ids)
}

// settling reports whether the state names other members than the validators. It then takes one more block, which
// need have no entry, and which must not wait for one: the outgoing members are needed until it is agreed.
func (l *Log) settling() bool { return !slices.Equal(l.Validators(), sorted(l.current().Members())) }

func sorted(ids []keys.ID) []keys.ID {
	return slices.SortedFunc(slices.Values(ids), func(a, b keys.ID) int { return bytes.Compare(a[:], b[:]) })
}

// proposed returns the keys of Config.Peers.
func (l *Log) proposed() (ids []keys.ID) {
	for _, peer := range l.cfg.Peers {
		ids = append(ids, peer.ID)
	}
	return ids
}

// peers returns everyone that this member talks to, and itself.
func (l *Log) peers() []Peer {
	peers := slices.Clone(l.cfg.Peers)
	for _, id := range slices.Compact(sorted(append(l.Validators(), l.current().Members()...))) {
		if !slices.Contains(l.proposed(), id) {
			peers = append(peers, l.cfg.Locate(id))
		}
	}
	return peers
}

// councils returns the validators and the proposed members. Each has at most f liars, but the two together may have more.
func (l *Log) councils() [][]keys.ID { return [][]keys.ID{l.Validators(), l.proposed()} }

// among returns how many of some distinct keys are in a council.
func among(council, ids []keys.ID) (n int) {
	for _, id := range ids {
		if slices.Contains(council, id) {
			n++
		}
	}
	return n
}

// vouch reports whether some distinct keys include an honest member. An old disk may name validators
// whose keys have since been retired, so those alone are not enough.
func (l *Log) vouch(ids []keys.ID) bool {
	return among(l.proposed(), ids) > 0 &&
		slices.ContainsFunc(l.councils(), func(council []keys.ID) bool { return among(council, ids) > consensus.Faulty(len(council)) })
}

// Absent returns the validators and proposed members that were silent, or not voting, when they were last asked. It may include this one.
func (l *Log) Absent() []keys.ID {
	present := l.seen.Load().voting
	return slices.DeleteFunc(slices.Compact(sorted(slices.Concat(l.councils()...))), func(id keys.ID) bool {
		return slices.Contains(present, id) || id == l.cfg.Identity.ID() && l.voting()
	})
}

// Ready returns how many of the proposed members could vote when they were last asked, on the same history as this one.
// They catch up over HTTP, so met leaves out the newcomers that have never connected on a peer port.
func (l *Log) Ready() (caughtUp, met int) {
	seen, ready := l.seen.Load(), []keys.ID{l.cfg.Identity.ID()}
	for _, c := range *l.kept.Load() {
		for _, id := range seen.holders[mark{c.block.Height, c.digest}] {
			if slices.Contains(seen.voting, id) && !slices.Contains(ready, id) {
				ready = append(ready, id)
			}
		}
	}
	caughtUp = among(l.proposed(), ready)
	leaving := !slices.Contains(l.proposed(), l.cfg.Identity.ID()) // newcomers then lack its peer address, so it takes their word
	return caughtUp, among(l.proposed(), slices.DeleteFunc(ready, func(id keys.ID) bool {
		connected := l.hasMet(id) || leaving && !slices.Contains(seen.unmet, id)
		return !connected && id != l.cfg.Identity.ID() && !slices.Contains(l.Validators(), id)
	}))
}

func (l *Log) hasMet(id keys.ID) bool {
	_, met := l.met.Load(nodeID(id))
	return met
}

// StatedAddress returns what another member gave as its own address when it was last asked, unchecked, or "".
func (l *Log) StatedAddress(id keys.ID) string { return l.seen.Load().addresses[id] }
