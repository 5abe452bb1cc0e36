// Package probe measures a relay's capacity by saturating it with echoes.
package probe

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/udp"
)

const (
	memory = 1 << 30
	// A relay that answers slowly earns no more time than this to store echoes up.
	maxRoundTrip = 400 * time.Millisecond
	echoWireBits = 8 * link.FullPacket
	maxProven    = 1 << 17
	// Gap and Allowed are the relays' limits on a probe.
	Gap, Allowed = 200 * time.Millisecond, 10 * time.Second
)

// Prober is an authority's end of probes. Its methods are safe for concurrent use.
type Prober struct {
	endpoint *link.Endpoint
	stopped  chan struct{}
	proven   map[target]int64 // the best rate of echoes so far; under the endpoint's lock
}

type target struct {
	id   keys.ID
	addr netip.AddrPort
}

// New starts a Prober that owns the socket. bandwidth is in bits a second.
func New(identity *keys.Identity, socket udp.Socket, bandwidth int64) *Prober {
	p := &Prober{stopped: make(chan struct{}), proven: map[target]int64{}}
	p.endpoint = link.NewEndpoint(link.Config{
		Socket: socket, Handler: handler{}, Key: new(crypt.NewPair(identity.LinkSecret())), Bandwidth: bandwidth, Memory: memory,
	})
	go func() {
		defer close(p.stopped)
		_ = p.endpoint.Run() // if the socket fails, so does every probe
	}()
	return p
}

// Close ends all probes and closes the socket.
func (p *Prober) Close() {
	_ = p.endpoint.Close()
	<-p.stopped
}

// Reach completes a link handshake at addr, and returns the newest signed header that the relay holds.
func (p *Prober) Reach(ctx context.Context, id keys.ID, addr netip.AddrPort) (header []byte, err error) {
	m, err := p.run(ctx, id, addr, 0)
	if err != nil {
		return nil, err
	}
	return m.greeting, nil
}

// Vouch says that the relay has shown this many bits a second at addr before.
func (p *Prober) Vouch(id keys.ID, addr netip.AddrPort, bits int64) {
	p.endpoint.Lock()
	defer p.endpoint.Unlock()
	p.prove(target{id, addr}, bits)
}

func (p *Prober) prove(t target, bits int64) (best int64) {
	if bits > p.proven[t] {
		if len(p.proven) >= maxProven {
			clear(p.proven)
		}
		p.proven[t] = bits
	}
	return p.proven[t]
}

// Measure saturates the relay for d, and returns the bits a second that came back.
// An echo is sealed, so it proves both directions of the link. A busy relay adds filler
// for the echoes that its other traffic crowded out. That proves only the way out, so it
// counts up to the best rate that echoes alone have reached.
func (p *Prober) Measure(ctx context.Context, id keys.ID, addr netip.AddrPort, d time.Duration) (int64, error) {
	m, err := p.run(ctx, id, addr, d)
	if err != nil {
		return 0, err
	}
	p.endpoint.Lock()
	defer p.endpoint.Unlock()
	return min(m.rate(m.echoes+m.filler), p.prove(target{id, addr}, m.rate(m.echoes))), nil
}

func (p *Prober) run(ctx context.Context, id keys.ID, addr netip.AddrPort, d time.Duration) (*measurement, error) {
	key, err := id.LinkKey()
	if err != nil {
		return nil, err
	}
	secret, e := crypt.NewSecret(), p.endpoint
	m := &measurement{endpoint: e, length: d, sealer: onion.NewSealer(secret), opener: onion.NewOpener(secret), done: make(chan struct{})}
	e.Lock()
	if m.link, err = e.Dial(addr, key, link.Policy{Patience: 2 * time.Second, Measuring: true}); err == nil {
		m.link.Owner, m.queue.Source = m, m
		m.ask()
	}
	e.Unlock()
	if err != nil {
		return nil, err
	}
	select {
	case <-m.done:
	case <-ctx.Done():
	}
	e.Lock()
	defer e.Unlock()
	m.link.Close()
	if m.from == 0 || e.Now() < m.until {
		return nil, cmp.Or(context.Cause(ctx), error(m.ended))
	}
	return m, nil
}

type measurement struct {
	endpoint *link.Endpoint
	link     *link.Link
	length   time.Duration
	queue    link.Queue
	sealer   onion.Sealer
	opener   onion.Opener
	timer    clock.Timer
	// Echoes are sent until stop, and those that arrive between from and until count.
	stop, from, until clock.Time
	echoes, filler    int
	greeting          []byte
	ended             reason.Code
	done              chan struct{}
}

// ask sends a small echo, whose return shows that the link is open, and brings a grant.
// Unless it is empty, it also makes the relay clear its link, before the count starts.
func (m *measurement) ask() {
	c := m.endpoint.Cells.New(cell.Echo, 0)
	if m.length == 0 {
		m.link.Send(c)
		return
	}
	m.link.SendBulk(&m.queue, c.Append(0))
}

func (m *measurement) rate(cells int) int64 {
	return int64(float64(cells) * echoWireBits / max(m.until-m.from, 1).Seconds() / link.InboundShare)
}

func (m *measurement) begin(now clock.Time) {
	roundTrip := min(m.link.RoundTrip(), maxRoundTrip, m.length)
	m.stop, m.from, m.until = now+m.length, now+roundTrip+m.length/4, now+roundTrip+m.length
	m.endpoint.Timers.WakeBy(&m.timer, m, m.until)
	m.Refill()
}

// Refill keeps the link's queue from running dry.
func (m *measurement) Refill() {
	for n := m.queue.Len(); n < 2 && m.endpoint.Now() < m.stop; n++ {
		c := m.endpoint.Cells.New(cell.Echo, 0)
		clear(c.Resize(cell.MaxBody - onion.LayerSize))
		m.sealer.Seal(c)
		m.link.SendBulk(&m.queue, c)
	}
}

// Wake implements clock.Waker.
func (m *measurement) Wake(clock.Time) { m.link.Close() }

type handler struct{}

func (handler) Accept(*link.Link) bool { return false }
func (handler) Silent(*link.Link)      {}
func (handler) Sweep(clock.Time)       {}

func (handler) Receive(l *link.Link, c *cell.Cell) {
	m := l.Owner.(*measurement)
	defer m.endpoint.Cells.Free(c)
	now, full := m.endpoint.Now(), c.Len() == cell.MaxBody
	if m.from == 0 {
		m.greeting = slices.Clone(c.Body())
		m.begin(now)
		return
	}
	switch _, first := m.opener.Open(c); {
	case now < m.from || now >= m.until:
	case first:
		m.echoes++
	case full:
		m.filler++
	}
}

func (handler) Closed(l *link.Link, why reason.Code) {
	m := l.Owner.(*measurement)
	m.endpoint.Timers.Stop(&m.timer)
	m.ended = why
	close(m.done)
}
