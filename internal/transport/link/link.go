package link

import (
	"crypto/rand"
	"net/netip"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/base/warm"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/pace"
	"lanternpost/internal/transport/udp"
)

// Policy is how a link is treated. The Handler may change it at any time.
type Policy struct {
	// Patience is how long the peer may leave packets unanswered.
	Patience time.Duration
	// IdleLimit closes a link on which nothing has arrived for this long.
	IdleLimit time.Duration
	// Capacity is the peer's published capacity in bits a second, if it has one.
	Capacity int64
	// Whole says that the link carries whole circuits, not single legs.
	Whole bool
	// Measuring puts the link's bulk ahead of all other bulk, both ways.
	Measuring bool
}

// Link is one encrypted association with a peer.
type Link struct {
	Policy
	// Owner is the Handler's.
	Owner any

	endpoint *Endpoint
	place    int // in the endpoint's links
	aliases  aliases
	addr     netip.AddrPort
	// local is the address at which the peer opened the link. Its firewall expects no other.
	local       netip.Addr
	detour      *detour // nil if it uses the own port
	peerKey     [crypt.PublicSize]byte
	listed      *identity
	opening     *opening // until the peer has answered under the link's keys
	keyed       bool
	closed      bool
	tunnelled   bool
	move        *move
	timer       clock.Timer
	sentAt      clock.Time
	heardAt     clock.Time
	respondedAt clock.Time // to a Challenge
	resetAt     clock.Time // when the peer last seemed to say that it has forgotten the link

	guessDueAt uint64 // a stranger's: see identity

	in       receiver
	out      sender
	repair   repair
	path     path
	lastFull fullLine // which outlasts a change of path
	peerLine slowLine
	traffic  Traffic
	crowding crowding
}

// A Challenge is no larger than the packet that earns it, so every packet of a client has a cell of this size.
const challengeSize, challengeGap = 8, 100 * time.Millisecond

// move is a peer's new address, which is not used until it has answered there.
type move struct {
	addr      netip.AddrPort
	alias     alias // never shown to the old address
	challenge [challengeSize]byte
	askedAt   clock.Time
}

func (e *Endpoint) addLink(id uint32, addr netip.AddrPort, peerKey [crypt.PublicSize]byte) *Link {
	l := &Link{endpoint: e, place: len(e.links), addr: addr, peerKey: peerKey, heardAt: e.now, sentAt: e.now}
	l.in.queue, l.in.ackBy = pace.Unknown, clock.Never
	l.aliases = aliases{known: []alias{{id: id}}, current: alias{id: id}}
	e.links = append(e.links, l)
	e.byID.set(id, l)
	return l
}

func (e *Endpoint) removeLink(l *Link) {
	end := len(e.links) - 1
	last := e.links[end]
	e.links[l.place], last.place = last, l.place
	e.links[end], e.links = nil, e.links[:end]
	l.forgetAliases()
	if l.listed != nil {
		l.listed.links--
	}
}

// PeerKey returns the peer's link key.
func (l *Link) PeerKey() [crypt.PublicSize]byte { return l.peerKey }

// PeerVersion returns the version of the link format that the peer has named in refusing the link, or zero.
func (l *Link) PeerVersion() int {
	if l.keyed {
		return 0
	}
	return l.opening.peerVersion
}

// Addr returns the peer's address.
func (l *Link) Addr() netip.AddrPort { return l.addr }

// Open reports whether the handshake is done and the link has not closed.
func (l *Link) Open() bool { return l.keyed && !l.closed }

// Silence returns how long the peer has failed to answer. It is zero until the peer has missed a round trip,
// and for longer if the peer sheds, since all that is done about a silence would add to its work.
func (l *Link) Silence() time.Duration {
	silence := l.endpoint.now - l.repair.silentSince
	if l.repair.probes == 0 || silence < shedSilence && l.peerSheds() {
		return 0
	}
	return silence
}

// HeardAt returns when the last packet came.
func (l *Link) HeardAt() clock.Time { return l.heardAt }

// RoundTrip returns the smoothed round trip.
func (l *Link) RoundTrip() time.Duration { return l.repair.smoothed }

// Ping makes the peer answer, which also shows it a new address. It does not wait for a silence to end.
func (l *Link) Ping() {
	l.changeAlias()
	if l.Open() && l.repair.probes > 0 {
		l.launchPing(challengeSize)
	} else {
		l.Send(l.newPing())
	}
}

func (l *Link) launchPing(size int) {
	var ping cell.FIFO
	ping.Push(l.newPing().Append(make([]byte, size-challengeSize)...))
	l.holdChat(1)
	l.endpoint.sentUnscheduled(l.launch(ping))
}

func (l *Link) newPing() *cell.Cell {
	var padding [challengeSize]byte // so that it earns a Challenge
	if l.tunnelled {
		padding[0] = tunnelledFlag
	}
	return l.endpoint.Cells.New(cell.Ping, 0).Append(padding[:]...)
}

// Close tells the peer, if it can at once, and ends the link.
func (l *Link) Close() {
	if l.Open() {
		l.sendOnce(l.addr, l.endpoint.Cells.New(cell.Bye, 0))
	}
	l.end(reason.Closed)
}

func (l *Link) end(why reason.Code) {
	if l.closed {
		return
	}
	e := l.endpoint
	l.closed = true
	e.removeLink(l)
	e.Timers.Stop(&l.timer)
	e.handler.Closed(l, why)
	l.discard()
}

// Wake implements clock.Waker.
func (l *Link) Wake(now clock.Time) {
	warm.All(&l.endpoint.warmer, l)
	if !l.keyed {
		l.retryHello(now)
		return
	}
	l.checkFlight(now)
	if l.closed {
		return
	}
	if now >= l.in.ackBy {
		l.warmSealing()
		l.sendOnce(l.addr, nil)
	}
	l.wakeBy(l.in.ackBy)
	l.offer()
}

func (l *Link) wakeBy(due clock.Time) { l.endpoint.Timers.WakeBy(&l.timer, l, due) }

func (l *Link) sweep(now clock.Time) {
	unused := now - max(l.sentAt, l.heardAt)
	l.agePieces(2)
	l.sweepCrowd(now)
	switch {
	case l.IdleLimit > 0 && now-l.heardAt > l.IdleLimit:
		l.Close()
	case unused > SweepPeriod:
		l.in.key.Shrink()
		l.out.key.Shrink()
		l.in.previous = nil
		l.repair.flight.Shrink()
	}
}

// challenge asks the peer to prove that it receives at addr.
func (l *Link) challenge(addr netip.AddrPort, shown alias, requestSize int) {
	now := l.endpoint.now
	if requestSize < sealedSize+cell.HeaderSize+challengeSize || l.move != nil && now-l.move.askedAt < challengeGap {
		return
	}
	if l.move == nil || l.move.addr != addr {
		l.move = &move{addr: addr}
		rand.Read(l.move.challenge[:])
	}
	l.move.alias, l.move.askedAt = shown, now
	l.sendOnce(addr, l.endpoint.Cells.New(cell.Challenge, 0).Append(l.move.challenge[:]...))
}

func (l *Link) post(local netip.Addr, to netip.AddrPort, packet []byte) {
	l.endpoint.postBy(l.detour, udp.Datagram{Addr: to, Local: local, Data: packet, Fits: l.needsNoFragments()})
}

// localForReply is the own address from which to answer the packet that is being read.
func (l *Link) localForReply() netip.Addr {
	if !l.local.IsValid() {
		return l.local
	}
	return l.endpoint.reachedAt
}

// control handles the cells that concern the link itself, and skips those of unknown kinds.
func (l *Link) control(c *cell.Cell) {
	switch {
	case c.Kind == cell.Challenge && c.Len() == challengeSize && l.endpoint.now-l.respondedAt >= challengeGap/2:
		c.Kind, l.respondedAt = cell.Response, l.endpoint.now
		l.sendOnce(l.addr, c)
		if l.repair.flight.Len() == 0 { // The peer cannot reach us until it has a Response, so we ask until it answers.
			l.Send(l.newPing())
		}
		return
	case c.Kind == cell.Response && l.move != nil && string(c.Body()) == string(l.move.challenge[:]):
		l.addr, l.aliases.current, l.local, l.move = l.move.addr, l.move.alias, l.localForReply(), nil
		l.PathChanged() // the ping's answer shows what the old address swallowed
	case c.Kind == cell.Ping && c.Len() > 0 && l.Whole && l.endpoint.key != nil:
		l.tunnelled = c.Body()[0]&tunnelledFlag != 0
	case c.Kind == cell.Shedding:
		l.hearShedding()
	case c.Kind == cell.Bye:
		l.end(reason.Reset)
	}
	l.endpoint.Cells.Free(c)
}
