// Package probe is an authority's end of its links to relays: it greets them, calls them to
// drills, and tries circuits through them.
package probe

import (
	"context"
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
	// Address is where relays are told to find the authority's HTTP service. Set it before the first call.
	Address string

	endpoint *link.Endpoint
	stopped  chan struct{}
	// turnstile lets one caller at a time wait for the endpoint. Behind thousands, its reader would miss every answer.
	turnstile sync.Mutex
}

// New starts a Prober that owns the socket. bandwidth is in bits a second.
func New(identity *keys.Identity, socket udp.Socket, bandwidth int64) *Prober {
	pair := crypt.NewPair(identity.LinkSecret())
	p := &Prober{stopped: make(chan struct{})}
	p.endpoint = link.NewEndpoint(link.Config{Socket: socket, Handler: handler{}, Key: &pair, Bandwidth: bandwidth, Memory: memory})
	go func() {
		defer close(p.stopped)
		_ = p.endpoint.Run() // if the socket fails, so does every probe
	}()
	return p
}

// UsePorts lets the Prober try further ports, which open returns, for relays that do not answer its own.
func (p *Prober) UsePorts(open func() (udp.Socket, error)) {
	p.locked(func() { p.endpoint.OpenPort = open })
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

// Reach completes a link handshake at addr, and returns the newest signed header that the relay holds.
func (p *Prober) Reach(ctx context.Context, id keys.ID, addr netip.AddrPort) (header []byte, err error) {
	v, err := p.visit(ctx, id, addr)
	if err != nil {
		return nil, err
	}
	defer v.close()
	p.locked(func() {
		v.link.Send(p.endpoint.Cells.New(cell.Echo, drill.Greeting).Append(drill.GreetingFrom(p.Address)...))
	})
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
	p.locked(func() { v.call(call, start) })
	if err := v.await(ctx, v.answered); err != nil {
		return drill.Count{}, err
	}
	return v.answer.Count, nil
}
