package link

import (
	"time"

	"lanternpost/internal/base/crypt"
)

// A client seldom knows when its address has changed, so its links take a new id after
// every pause and every missed round trip. An observer of both networks then sees
// nothing in common. Both ends derive the ids, and the responder uses the latest
// that it has seen.
const (
	// spareAliases is how far the client may run ahead of the responder.
	spareAliases = 8
	// formerAliases are still known, for packets that others have overtaken.
	formerAliases = 7
	aliasPause    = 200 * time.Millisecond
)

// alias is what a link's packets show in the clear for a while.
type alias struct {
	id uint32
	// offset is added to the counter.
	offset uint32
}

// aliases are the ids by which a link is known: the former ones, the latest that the
// peer has used, and the spares.
type aliases struct {
	secret  crypt.Secret
	known   [formerAliases + 1 + spareAliases]alias
	derived uint32 // how many have been
	current alias  // towards the link's address
}

// find returns where an id is in known, or -1.
func (a *aliases) find(id uint32) int {
	for i := len(a.known) - 1; i >= 0; i-- {
		if a.known[i].id == id {
			return i
		}
	}
	return -1
}

// startAliases follows the id of the handshake with the derived ones.
func (l *Link) startAliases(forward crypt.Secret) {
	l.aliases.secret = forward.Derive("lanternpost link ids")
	for range spareAliases {
		l.shiftAliases()
	}
}

// shiftAliases forgets the oldest id, and derives another.
func (l *Link) shiftAliases() {
	a, byID := &l.aliases, l.endpoint.byID
	if oldest := a.known[0].id; oldest != a.known[1].id && byID[oldest] == l {
		delete(byID, oldest)
	}
	a.derived++
	bits := a.secret.Derive(string(be.AppendUint32(nil, a.derived)))
	next := alias{be.Uint32(bits[:]), be.Uint32(bits[4:])}
	copy(a.known[:], a.known[1:])
	a.known[len(a.known)-1] = next
	if byID[next.id] == nil { // otherwise its packets are lost, and the link moves on
		byID[next.id] = l
	}
}

// sawAlias notes that the peer has used known[i].
func (l *Link) sawAlias(i int) {
	for ; i > formerAliases; i-- {
		l.shiftAliases()
	}
}

// changeAlias moves a client's link to its next id, if it has one to spare.
func (l *Link) changeAlias() {
	if a := &l.aliases; l.endpoint.key == nil && l.opening == nil {
		a.current = a.known[min(max(a.find(a.current.id), formerAliases)+1, len(a.known)-1)]
	}
}

func (l *Link) forgetAliases() {
	for _, known := range l.aliases.known {
		if l.endpoint.byID[known.id] == l {
			delete(l.endpoint.byID, known.id)
		}
	}
}
