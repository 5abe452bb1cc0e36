package lanternpost

import (
	"context"
	"net"

	"lanternpost/internal/transport/tunnel"
)

// withoutLinger has the system drop what a connection has yet to send, once that is closed or its process ends.
// Links resend all that is still wanted, and the rest may be of a letter that must no longer leave.
func withoutLinger(dial tunnel.DialFunc) tunnel.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if tcp, ok := conn.(interface{ SetLinger(int) error }); ok && err == nil {
			_ = tcp.SetLinger(0) // it fails only once writes do
		}
		return conn, err
	}
}

// dropBuffered takes back what the client's TCP connections have yet to send. Its circuits go on through new ones.
func (c *core) dropBuffered() {
	if c.routes != nil {
		c.routes.HangUp()
		c.moved(false) // so that idle links speak, which opens those
	}
}
