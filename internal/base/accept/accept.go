// Package accept is the loop of a TCP server, and its bounds on what strangers can make it hold.
package accept

import (
	"context"
	"errors"
	"math"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// pause follows a failed Accept, which usually means that descriptors ran out.
const pause = 100 * time.Millisecond

// Seats bounds a server's open connections.
type Seats struct {
	Max int
	// OnFull hears of each connection that is closed for want of a seat. It must not block.
	OnFull func()

	taken atomic.Int64
}

// Taken returns how many connections are open.
func (s *Seats) Taken() int { return int(s.taken.Load()) }

// Serve runs handle in a goroutine for each connection, and closes the
// connection when it returns. When ctx ends, Serve closes the listener and every
// connection, waits for the handlers and returns nil.
func (s *Seats) Serve(ctx context.Context, listener net.Listener, handle func(net.Conn)) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	accepting, stop := context.WithCancel(ctx)
	defer stop()
	handlers.Go(func() { // Accept fails before Close has freed the port
		<-accepting.Done()
		_ = listener.Close()
	})
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil && s.taken.Add(1) > int64(s.Max):
			s.taken.Add(-1)
			s.OnFull()
			conn.Close() // before the next Accept, so that a flood holds no descriptors
		case err == nil:
			handlers.Go(func() {
				defer s.taken.Add(-1)
				defer conn.Close()
				defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
				handle(conn)
			})
		case !errors.Is(err, net.ErrClosed):
			time.Sleep(pause)
		case ctx.Err() != nil:
			return nil
		default:
			return err
		}
	}
}

// Serve is [Seats.Serve] without a bound, for test networks.
func Serve(ctx context.Context, listener net.Listener, handle func(net.Conn)) error {
	return (&Seats{Max: math.MaxInt}).Serve(ctx, listener, handle)
}

// Source returns the IPv4 address or the IPv6 /64 that a TCP connection comes from.
func Source(conn net.Conn) netip.Prefix {
	remote, _ := conn.RemoteAddr().(*net.TCPAddr)
	addr := remote.AddrPort().Addr().Unmap()
	source, _ := addr.Prefix(min(addr.BitLen(), 64))
	return source
}
