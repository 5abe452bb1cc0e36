package link

import (
	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/pace"
)

// identity is a listed relay's say in this node's rates, and its claim on the inbound line. All its
// links share one, since anyone can open many. For the same reason a stranger has none.
type identity struct {
	in, out    pace.Voter
	claims     [classes]pace.Claim
	links      int
	chatCells  int
	shedsUntil clock.Time
	// guessDueAt is the count of packets sent until which its last early resend counts against it.
	guessDueAt uint64
}

// identity returns the peer's, or nil unless the peer is a listed relay.
func (l *Link) identity() *identity {
	if l.Capacity == 0 {
		return nil
	}
	if e := l.endpoint; l.listed == nil {
		if e.identities[l.peerKey] == nil {
			e.identities[l.peerKey] = &identity{claims: [classes]pace.Claim{{Most: pace.WholeCircuit * maxWeight}, {Most: maxWeight}}}
		}
		l.listed = e.identities[l.peerKey]
		l.listed.links++
		l.listed.chatCells += l.out.chatCells
	}
	return l.listed
}

// sweepIdentities forgets those without links. Doing so sooner would give a new vote to each new link.
func (e *Endpoint) sweepIdentities() {
	for key, id := range e.identities {
		if id.links == 0 {
			delete(e.identities, key)
		}
	}
}
