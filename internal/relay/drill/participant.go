package drill

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// maxPending bounds the drills that a relay holds calls for, for each authority.
const maxPending = 2

// The policies of a link that carries a call or padding. One that a peer opened goes ahead of bulk only in a drill.
var (
	AcceptedPolicy = link.Policy{Patience: 3 * time.Second, IdleLimit: MaxNotice + 2*MaxLength}
	DialledPolicy  = link.Policy{Patience: AcceptedPolicy.Patience, IdleLimit: AcceptedPolicy.IdleLimit, Measuring: true}
)

// Participant is a relay's side of drills.
type Participant struct {
	endpoint    *link.Endpoint
	directory   *directory.Tracker
	self        keys.ID
	dial        Dial
	authorities []consensus.Authority
	callers     map[[32]byte]*caller // the same, by link key
	orders      []*order
	chat        chatHistory
}

// Dial opens a link to a peer, or returns nil.
type Dial func(addr netip.AddrPort, key [32]byte) *link.Link

// New returns a Participant that takes calls from the tracker's authorities.
func New(e *link.Endpoint, tracker *directory.Tracker, self keys.ID, dial Dial) *Participant {
	return &Participant{endpoint: e, directory: tracker, self: self, dial: dial}
}

// Knows reports whether a link key is an authority's, or that of a peer in a coming drill.
func (p *Participant) Knows(key [32]byte) bool {
	return p.caller(key) != nil || slices.ContainsFunc(p.orders, func(o *order) bool { return o.byKey[key] != nil })
}

// Receive takes an Echo cell, and reports whether it was in order. It does not keep the cell.
func (p *Participant) Receive(l *link.Link, c *cell.Cell) bool {
	from := p.caller(l.PeerKey())
	switch {
	case c.Circuit == padding: // that of a drill which has just ended is in order too
		for _, o := range p.orders {
			o.exchange.receive(l, c)
		}
	case c.Circuit == hello:
		p.greet(l, c.Body())
	case c.Circuit == Greeting && from != nil:
		p.noteAddress(l.PeerKey(), c.Body())
		l.Send(p.endpoint.Cells.New(cell.Echo, Greeting).Append(p.directory.NewestHeader()...))
	case c.Circuit == callPart && from != nil:
		return p.takeCall(from, l, c.Body())
	default:
		return c.Circuit > padding // a later release's
	}
	return true
}

func (p *Participant) takeCall(from *caller, l *link.Link, body []byte) bool {
	part, ok := parsePart(body)
	if !ok {
		return false
	}
	from.note(l, part, p.endpoint.Now()+part.StartsIn)
	start, agreed := p.agreedStart(part)
	if !agreed {
		return true
	}
	i := slices.IndexFunc(p.orders, func(o *order) bool { return o.id == part.ID })
	if i < 0 && !p.admit(from) {
		l.Close()
		return true
	}
	if i < 0 {
		i, p.orders = len(p.orders), append(p.orders, p.newOrder(from, part, start))
	}
	p.orders[i].exchange.startBy(start)
	return p.orders[i].addPairs(part)
}

// admit bounds the links and the memory that one authority's calls can cause, where its word is enough.
func (p *Participant) admit(from *caller) bool {
	pending := slices.DeleteFunc(slices.Clone(p.orders), func(o *order) bool { return o.admitted != from })
	return len(pending) < maxPending && from.budget.Allow(p.endpoint.Now(), foundingCalls, maxPending, 1)
}

// greet joins a link to the drill that its hello names. It closes one that names none, whose dialler then tries again.
func (p *Participant) greet(l *link.Link, body []byte) {
	for _, o := range p.orders {
		rest, named := bytes.CutPrefix(body, o.name())
		if pair := o.byKey[l.PeerKey()]; pair != nil && named && len(rest) > 0 {
			o.join(pair, l, rest[0])
			return
		}
	}
	l.Close()
}

// Closed is told of each link that has ended.
func (p *Participant) Closed(l *link.Link) {
	for _, o := range p.orders {
		if pair := o.byKey[l.PeerKey()]; pair != nil && pair.link == l && !pair.joined {
			now := p.endpoint.Now()
			pair.link, pair.dialAt = nil, now+max((o.exchange.start-now)/2, redialGap) // the peer's call may be late
			p.endpoint.Timers.WakeBy(&o.timer, o, pair.dialAt)
		}
	}
}

// Sweep is called every few seconds.
func (p *Participant) Sweep() { p.chat = chatHistory{p.chat[1], sampleChat(p.endpoint)} }

// chatHistory is the counts of chat at the last two sweeps.
type chatHistory [2]chatSample

type chatSample struct {
	at      clock.Time
	in, out uint64
}

func sampleChat(e *link.Endpoint) chatSample {
	return chatSample{e.Now(), e.Counters.In[link.Chat], e.Counters.Out[link.Chat]}
}

// rates are in bytes a second, over at least the last second.
func (h chatHistory) rates(e *link.Endpoint) (in, out float64) {
	now, from := sampleChat(e), h[1]
	if now.at-from.at < time.Second {
		from = h[0]
	}
	seconds := max(now.at-from.at, time.Second).Seconds()
	return float64(now.in-from.in) / seconds, float64(now.out-from.out) / seconds
}
