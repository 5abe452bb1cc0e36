// Package accept is the loop of a TCP server.
package accept

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

// pause follows a failed Accept, which usually means that descriptors ran out.
const pause = 100 * time.Millisecond

// Serve runs handle in a goroutine for each connection, and closes the
// connection when it returns. When ctx ends, Serve closes the listener and every
// connection, waits for the handlers and returns nil.
func Serve(ctx context.Context, listener net.Listener, handle func(net.Conn)) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			handlers.Go(func() {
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
