package accept

import (
	"crypto/tls"
	"errors"
	"net"
)

// recordAllowance covers a client's handshake and one full record.
const recordAllowance = 24 << 10

var errNoData = errors.New("too many TLS bytes without any data")

// TLS is tls.Server, but fails once a peer sends much that yields no data. crypto/tls
// would gather up to 256 KiB of one handshake message, at any time in a connection's life.
// Handshake or the first Read must return before any Write.
func TLS(raw net.Conn, config *tls.Config) *TLSConn {
	metered := &meteredConn{Conn: raw, left: recordAllowance}
	return &TLSConn{tls.Server(metered, config), metered}
}

// TLSConn is what TLS returns.
type TLSConn struct {
	*tls.Conn
	raw *meteredConn
}

func (c *TLSConn) Read(p []byte) (int, error) {
	c.raw.left = recordAllowance
	return c.Conn.Read(p)
}

type meteredConn struct {
	net.Conn
	left int
}

func (c *meteredConn) Read(p []byte) (int, error) {
	if c.left == 0 {
		return 0, errNoData
	}
	n, err := c.Conn.Read(p[:min(len(p), c.left)])
	c.left -= n
	return n, err
}
