package link

import (
	"crypto/aes"
	"slices"
	"time"

	"lanternpost/internal/base/crypt"
)

// A client seldom knows when its address has changed, so its links take a new id after
// every pause and every missed round trip. An observer of both networks then sees
// nothing in common. Both ends derive the ids, and the responder uses the latest
// that it has seen.
const (
	// spareAliases is how far the client may run ahead of the responder. They last the probes of
	// a 30 s silence, which is when a device turns from a dead network to another.
	spareAliases = 48
	// formerAliases are still known, for packets that others have overtaken.
	formerAliases = 7
	aliasPause    = 200 * time.Millisecond
)

// alias is what a link's packets show in the clear for a while.
type alias struct {
	id uint32
	// The client adds up to its counter, and the responder down to its own. With one
	// offset for both, the counters' difference would be the same under every alias.
	up, down uint32
}

// aliases are the ids by which a link is known: the former ones, the latest that the
// peer has used, and the spares. A link between relays has only the id of its handshake.
type aliases struct {
	secret  crypt.Secret
	known   []alias
	derived uint32 // how many have been
	current alias  // towards the link's address
	shown   bool   // a packet has had current
}

// offsets returns what is added to the counters that a node sends and receives.
func (e *Endpoint) offsets(a alias) (out, in uint32) {
	if e.key == nil {
		return a.up, a.down
	}
	return a.down, a.up
}

// find returns where an id is in known, or -1.
func (a *aliases) find(id uint32) int {
	return slices.IndexFunc(a.known, func(known alias) bool { return known.id == id })
}

// inUse reports whether a link has shown an id. One that is only a spare gives way to a new link,
// whose handshake has no other id to move on to.
func (e *Endpoint) inUse(id uint32) bool {
	l := e.byID.get(id)
	return l != nil && l.aliases.find(id) <= formerAliases
}

// startAliases follows the id of the handshake with the derived ones.
func (l *Link) startAliases(forward crypt.Secret) {
	l.aliases.known = slices.Repeat(l.aliases.known, formerAliases+1+spareAliases)
	l.aliases.secret = forward.Derive("lanternpost link ids")
	l.shiftAliases(spareAliases)
}

// shiftAliases forgets the n oldest ids, and derives as many. One small packet can ask
// for all the spares, so each costs only one block of AES.
func (l *Link) shiftAliases(n int) {
	a, byID := &l.aliases, &l.endpoint.byID
	for i, old := range a.known[:n] {
		if old.id != a.known[i+1].id {
			byID.remove(old.id, l)
		}
	}
	a.known = append(a.known[:0], a.known[n:]...)
	cipher, _ := aes.NewCipher(a.secret[:]) // the key has a valid size
	bits := make([]byte, aes.BlockSize)
	for range n {
		a.derived++
		clear(bits)
		be.PutUint32(bits, a.derived)
		cipher.Encrypt(bits, bits)
		next := alias{be.Uint32(bits), be.Uint32(bits[4:]), be.Uint32(bits[8:])}
		a.known = append(a.known, next)
		if byID.get(next.id) == nil { // otherwise its packets are lost, and the link moves on
			byID.set(next.id, l)
		}
	}
}

// sawAlias notes that the peer has used known[i].
func (l *Link) sawAlias(i int) {
	if i > formerAliases {
		l.shiftAliases(i - formerAliases)
	}
}

// changeAlias moves a client's link to its next id, if it has one to spare.
func (l *Link) changeAlias() {
	if a := &l.aliases; l.endpoint.key == nil && l.opening == nil && a.shown {
		a.current, a.shown = a.known[min(max(a.find(a.current.id), formerAliases)+1, len(a.known)-1)], false
	}
}

func (l *Link) forgetAliases() {
	for _, known := range l.aliases.known {
		l.endpoint.byID.remove(known.id, l)
	}
}
