// Package probe measures a relay's capacity by saturating it with echoes.
package probe

import (
	"cmp"
	"context"
	"net/netip"
	"time"

	"lanternpost/internal/cell"
	"lanternpost/internal/clock"
	"lanternpost/internal/crypt"
	"lanternpost/internal/keys"
	"lanternpost/internal/link"
	"lanternpost/internal/onion"
	"lanternpost/internal/reason"
	"lanternpost/internal/udp"
)

const (
	memory = 1 << 30
	// A relay that answers slowly earns no more time than this to store echoes up.
	maxRoundTrip = 400 * time.Millisecond
	echoWireBits = 8 * (link.MaxPacket + 28)
)

// Prober is an authority's end of probes. Its methods are safe for concurrent use.
type Prober struct {
	endpoint *link.Endpoint
	stopped  chan struct{}
}

// New starts a Prober that owns the socket. bandwidth is in bits a second.
func New(identity *keys.Identity, socket udp.Socket, bandwidth int64) *Prober {
	p := &Prober{stopped: make(chan struct{})}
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

// Reach reports whether the relay completes a link handshake at addr.
func (p *Prober) Reach(ctx context.Context, id keys.ID, addr netip.AddrPort) error {
	_, err := p.Measure(ctx, id, addr, 0)
	return err
}

// Measure saturates the relay for d, and returns the bits a second that came back.
// Each echo is sealed, so only bytes that made the whole trip count.
func (p *Prober) Measure(ctx context.Context, id keys.ID, addr netip.AddrPort, d time.Duration) (int64, error) {
	key, err := id.LinkKey()
	if err != nil {
		return 0, err
	}
	secret, e := crypt.NewSecret(), p.endpoint
	m := &measurement{endpoint: e, length: d, sealer: onion.NewSealer(secret), opener: onion.NewOpener(secret), done: make(chan struct{})}
	e.Lock()
	if m.link, err = e.Dial(addr, key, link.Policy{Patience: 2 * time.Second, Probe: true}); err == nil {
		m.link.Owner, m.queue.Source = m, m
		m.link.Send(e.Cells.New(cell.Echo, 0)) // its return shows that the link is open, and brings a grant
	}
	e.Unlock()
	if err != nil {
		return 0, err
	}
	select {
	case <-m.done:
	case <-ctx.Done():
	}
	e.Lock()
	defer e.Unlock()
	if m.link.Close(); m.from == 0 || e.Now() < m.until {
		return 0, cmp.Or(context.Cause(ctx), error(m.ended))
	}
	return int64(float64(m.echoes) * echoWireBits / max(m.until-m.from, 1).Seconds() / link.InboundShare), nil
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
	echoes            int
	ended             reason.Code
	done              chan struct{}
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
	if now := m.endpoint.Now(); m.from == 0 {
		m.begin(now)
	} else if _, first := m.opener.Open(c); first && now >= m.from && now < m.until {
		m.echoes++
	}
}

func (handler) Closed(l *link.Link, why reason.Code) {
	m := l.Owner.(*measurement)
	m.endpoint.Timers.Stop(&m.timer)
	m.ended = why
	close(m.done)
}
