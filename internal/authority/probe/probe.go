// Package probe is an authority's end of its links to relays: it greets them, calls them to
// drills, and measures them one by one.
package probe

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"sync"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/relay/drill"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/udp"
)

const memory = 1 << 30

// Prober is safe for concurrent use.
type Prober struct {
	endpoint  *link.Endpoint
	key       [32]byte
	bandwidth int64
	stopped   chan struct{}
	// turnstile lets one caller at a time wait for the endpoint. Behind thousands, its reader would miss every answer.
	turnstile sync.Mutex
}

// New starts a Prober that owns the socket. bandwidth is in bits a second.
func New(identity *keys.Identity, socket udp.Socket, bandwidth int64) *Prober {
	pair := crypt.NewPair(identity.LinkSecret())
	p := &Prober{key: pair.Public, bandwidth: bandwidth, stopped: make(chan struct{})}
	p.endpoint = link.NewEndpoint(link.Config{Socket: socket, Handler: handler{}, Key: &pair, Bandwidth: bandwidth, Memory: memory})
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

func (p *Prober) locked(work func()) {
	p.turnstile.Lock()
	defer p.turnstile.Unlock()
	p.endpoint.Lock()
	defer p.endpoint.Unlock()
	work()
}

// NewID returns a number for a drill.
func NewID() uint32 {
	var id [4]byte
	rand.Read(id[:])
	return binary.BigEndian.Uint32(id[:])
}

// Reach completes a link handshake at addr, and returns the newest signed header that the relay holds.
func (p *Prober) Reach(ctx context.Context, id keys.ID, addr netip.AddrPort) (header []byte, err error) {
	v, err := p.visit(ctx, id, addr)
	if err != nil {
		return nil, err
	}
	defer v.close()
	p.locked(func() { v.link.Send(p.endpoint.Cells.New(cell.Echo, drill.Greeting)) })
	if err := v.await(ctx, v.greeted); err != nil {
		return nil, err
	}
	return v.header, nil
}

// Call asks a relay to take part in a drill at start, and returns its count.
func (p *Prober) Call(ctx context.Context, id keys.ID, addr netip.AddrPort, start time.Time, call drill.Call) (drill.Count, error) {
	v, err := p.visit(ctx, id, addr)
	if err != nil {
		return drill.Count{}, err
	}
	defer v.close()
	send := func() {
		call.StartsIn = time.Until(start) - drill.Trip(v.link)
		v.send(call)
	}
	p.locked(send)
	// A call that had to be sent again arrives late, and the relay goes by the earliest.
	again := time.AfterFunc(time.Until(start)/2, func() { p.locked(send) })
	defer again.Stop()
	if err := v.await(ctx, v.answered); err != nil {
		return drill.Count{}, err
	}
	return v.answer.Count, nil
}

// Request is a probe of one relay.
type Request struct {
	ID   keys.ID
	Addr netip.AddrPort
	// Kbit is the most to ask for. Up to ChatKbit of it may be chat that the relay says it sent meanwhile.
	Kbit, ChatKbit uint32
	Start          time.Time
	Length         time.Duration
}

// Measure is a drill of one relay, whose only peer is this authority, and returns the bits a second
// that it sent. Nothing is sent to the relay, since only its word could say what arrived.
func (p *Prober) Measure(ctx context.Context, r Request) (int64, error) {
	v, err := p.visit(ctx, r.ID, r.Addr)
	if err != nil {
		return 0, err
	}
	defer v.close()
	kbit := min(r.Kbit, uint32(p.bandwidth/1000))
	var received uint32
	counted := make(chan struct{})
	p.locked(func() {
		trip := drill.Trip(v.link)
		// The call must get there, and the padding back before the count begins.
		startsIn := max(time.Until(r.Start), trip, 2*trip-r.Length/12)
		v.send(drill.Call{ID: NewID(), StartsIn: startsIn - trip, Length: r.Length, ChatKbit: r.ChatKbit, Pairs: []drill.Pair{{Key: p.key, Kbit: kbit}}})
		take := func(own drill.Count) {
			received = own.ReceivedKbit[0]
			close(counted)
		}
		v.exchange = drill.NewExchange(p.endpoint, p.endpoint.Now()+startsIn, r.Length, 1, take, func() {})
		v.exchange.Listen(0, v.link, kbit)
	})
	if err := cmp.Or(v.await(ctx, v.answered), await(ctx, counted)); err != nil {
		return 0, err
	}
	return 1000 * min(int64(received)+int64(min(v.answer.ChatKbit, r.ChatKbit)), int64(r.Kbit)), nil
}
