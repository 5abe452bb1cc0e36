package drill

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/pace"
)

const (
	// Budget is how long each authority may measure a relay in an epoch. It can save twice that.
	Budget = 10 * time.Second
	// A call costs at least this much of it, which bounds the links that calls can cause.
	leastCost  = 250 * time.Millisecond
	maxPending = 3 // from one authority
)

// The policies of a link that carries a call or padding. One that a peer opened goes ahead of bulk only in a drill.
var (
	AcceptedPolicy = link.Policy{Patience: 3 * time.Second, IdleLimit: MaxNotice + 2*MaxLength}
	DialledPolicy  = link.Policy{Patience: AcceptedPolicy.Patience, IdleLimit: AcceptedPolicy.IdleLimit, Measuring: true}
)

// Turn returns the rank, by ascending key, of the authority whose drill a relay prefers at a time, should
// two overlap. Turns are long, since relays' clocks are only good to some seconds.
func Turn(at time.Time, epoch time.Duration, authorities int) int {
	length := max(epoch/time.Duration(3*authorities), time.Minute)
	return int(uint64(at.UnixNano()/int64(length)) % uint64(authorities))
}

// Participant is a relay's side of drills.
type Participant struct {
	endpoint  *link.Endpoint
	directory *directory.Tracker
	self      keys.ID
	dial      Dial
	callers   map[[32]byte]*caller // by link key
	orders    []*order
	chat      chatHistory
}

// caller is an authority.
type caller struct {
	key    [32]byte
	rank   int
	budget pace.Bucket // of milliseconds
}

// Dial opens a link to a peer, or returns nil.
type Dial func(addr netip.AddrPort, key [32]byte) *link.Link

// NewParticipant returns one that takes calls from authorities.
func NewParticipant(e *link.Endpoint, tracker *directory.Tracker, self keys.ID, authorities []keys.ID, dial Dial) (*Participant, error) {
	p := &Participant{endpoint: e, directory: tracker, self: self, dial: dial, callers: map[[32]byte]*caller{}}
	for rank, id := range slices.SortedFunc(slices.Values(authorities), func(a, b keys.ID) int { return bytes.Compare(a[:], b[:]) }) {
		key, err := id.LinkKey()
		if err != nil {
			return nil, err
		}
		p.callers[key] = &caller{key: key, rank: rank}
	}
	return p, nil
}

// Knows reports whether a link key is an authority's, or that of a peer in a coming drill.
func (p *Participant) Knows(key [32]byte) bool {
	return p.callers[key] != nil || slices.ContainsFunc(p.orders, func(o *order) bool { return o.byKey[key] != nil })
}

// Receive takes an Echo cell, and reports whether it was in order. It does not keep the cell.
func (p *Participant) Receive(l *link.Link, c *cell.Cell) bool {
	from := p.callers[l.PeerKey()]
	switch {
	case c.Circuit == padding: // that of a drill which has just ended is in order too
		for _, o := range p.orders {
			o.exchange.Receive(l, c)
		}
	case c.Circuit == hello:
		p.greet(l, c.Body())
	case c.Circuit == Greeting && from != nil:
		l.Send(p.endpoint.Cells.New(cell.Echo, Greeting).Append(p.directory.NewestHeader()...))
	case c.Circuit == callPart && from != nil:
		return p.takeCall(from, l, c.Body())
	default:
		return false
	}
	return true
}

func (p *Participant) takeCall(from *caller, l *link.Link, body []byte) bool {
	call, at, ok := parseCall(body)
	if !ok {
		return false
	}
	start := p.endpoint.Now() + call.StartsIn
	i := slices.IndexFunc(p.orders, func(o *order) bool { return o.caller == from && o.id == call.ID })
	if i >= 0 {
		p.orders[i].exchange.startBy(start)
		return p.orders[i].addPairs(at, call.Pairs)
	}
	if !p.admit(from, start, call.Length) {
		l.Close()
		return true
	}
	o := p.newOrder(from, l, call, int(at.total))
	p.orders = append(p.orders, o)
	return o.addPairs(at, call.Pairs)
}

// admit charges a call to its caller's budget. Of two drills that overlap, it keeps only the one
// whose caller has the turn, or a lying authority could halve what the others measure.
func (p *Participant) admit(from *caller, start clock.Time, length time.Duration) bool {
	now, epoch := p.endpoint.Now(), Budget // before the first consensus there are no users to spare
	if doc := p.directory.Current(); doc != nil {
		epoch = doc.Length
	}
	// Short epochs earn more than can be spent, so pending calls are bounded too.
	if len(slices.DeleteFunc(slices.Clone(p.orders), func(o *order) bool { return o.caller != from })) == maxPending {
		return false
	}
	budget := float64(Budget.Milliseconds())
	if !from.budget.Allow(now, budget/epoch.Seconds(), 2*budget, int(max(length, leastCost).Milliseconds())) {
		return false
	}
	turn := Turn(p.directory.Now().Add(start-now), epoch, len(p.callers))
	for _, other := range slices.Clone(p.orders) {
		overlaps := start+length/4 < other.exchange.countEnd() && other.exchange.countStart() < start+length
		switch {
		case !overlaps || other.caller == from:
		case other.caller.rank == turn:
			return false
		case from.rank == turn:
			other.exchange.Stop()
		}
	}
	return true
}

// greet joins a link to the drill that its hello names. It closes one that names none, whose dialler then tries again.
func (p *Participant) greet(l *link.Link, body []byte) {
	for _, o := range p.orders {
		rest, named := bytes.CutPrefix(body, o.name())
		if pair := o.byKey[l.PeerKey()]; pair != nil && named && len(rest) == 1 {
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
