// Package forwarder is a bridge's own end. It passes callers' datagrams to the listed entries and back, and
// nowhere else. It holds no key, and leaves the secret and the callers' addresses to the server in front of it.
package forwarder

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/transport/bridge/wire"
	"lanternpost/internal/transport/frame"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/pace"
)

const (
	// firstAnswer is how long a caller keeps its place if no entry answers it.
	firstAnswer = 30 * time.Second
	// queueLength bounds the datagrams that wait for a slow caller, beside those in the kernel.
	queueLength = 64

	// What one caller may send in a second, and at once. Entries count all callers' Hellos against the
	// bridge's address. The second rate is about 230 Mbit/s, and keeps tiny frames from making a flood.
	helloRate, helloBurst       = 20, 128
	datagramRate, datagramBurst = 20_000, 4_000
)

// Forwarder serves any number of listeners. A caller costs it two descriptors and at most about 150 kB.
type Forwarder struct {
	// IsEntry is asked about every datagram, in both directions.
	IsEntry func(netip.AddrPort) bool
	// SendFrom is the address that entries see. If it is zero, the system chooses.
	SendFrom netip.Addr
	// Max bounds the callers.
	Max int
	// OnFull hears of each caller that is refused for want of room. It must not block.
	OnFull func()

	callers atomic.Int64
}

// admit returns a caller's own port, which release must close, or nil if there is no room.
func (f *Forwarder) admit() *net.UDPConn {
	if f.callers.Add(1) <= int64(f.Max) {
		if port, err := net.ListenUDP("udp", &net.UDPAddr{IP: f.SendFrom.AsSlice()}); err == nil {
			return port
		}
	}
	f.callers.Add(-1)
	f.OnFull()
	return nil
}

func (f *Forwarder) release(port *net.UDPConn) {
	_ = port.Close()
	f.callers.Add(-1)
}

// forward serves one caller until either end fails or ctx ends. It closes conn.
func (f *Forwarder) forward(ctx context.Context, conn net.Conn, port *net.UDPConn) {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { _, _ = port.Close(), conn.Close() })
	answers := make(chan wire.Datagram, queueLength)
	workers.Go(func() {
		defer end()
		f.fromEntries(ctx, port, answers)
	})
	// The first greeting saves a round trip. But obfs4 holds what comes with its handshake until more follows, so there is a second.
	caller := wire.NewReader(conn)
	if wire.Greet(conn) != nil || caller.Greeting() != nil || wire.Greet(conn) != nil {
		return
	}
	workers.Go(func() {
		defer end()
		wire.Send(ctx, conn, answers)
	})
	f.toEntries(caller, port)
}

func (f *Forwarder) toEntries(caller *wire.Reader, port *net.UDPConn) {
	var hellos, datagrams pace.Bucket
	began := time.Now().Add(-time.Second) // a Bucket takes zero for never
	for {
		d, err := caller.Next()
		if err != nil {
			return
		}
		now := time.Since(began)
		if f.IsEntry(d.Entry) && datagrams.Allow(now, datagramRate, datagramBurst, 1) &&
			(!link.IsHello(d.Data) || hellos.Allow(now, helloRate, helloBurst, 1)) {
			_, _ = port.WriteToUDPAddrPort(d.Data, d.Entry) // the link repairs a loss
		}
	}
}

func (f *Forwarder) fromEntries(ctx context.Context, port *net.UDPConn, answers chan<- wire.Datagram) {
	buffer := make([]byte, frame.MaxBody)
	for deadline := time.Now().Add(firstAnswer); port.SetReadDeadline(deadline) == nil; {
		n, from, err := port.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if from = netip.AddrPortFrom(from.Addr().Unmap(), from.Port()); n == 0 || !f.IsEntry(from) {
			continue
		}
		deadline = time.Now().Add(frame.IdleTimeout)
		select {
		case answers <- wire.Datagram{Entry: from, Data: bytes.Clone(buffer[:n])}:
		case <-ctx.Done():
			return
		}
	}
}
