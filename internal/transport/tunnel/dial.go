package tunnel

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
)

// DialFunc opens a TCP connection.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Check reports why a client could not open a tunnel to addr, or nil if it could.
func Check(ctx context.Context, dial DialFunc, addr netip.AddrPort) error {
	conn, err := connect(ctx, dial, addr)
	if err == nil {
		_ = conn.NetConn().Close() // the handshake was the test
	}
	return err
}

func connect(ctx context.Context, dial DialFunc, addr netip.AddrPort) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	raw, err := dial(ctx, "tcp", addr.String())
	if err != nil {
		return nil, err
	}
	// See the package comment for why the certificate goes unchecked.
	conn := tls.Client(raw, &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true})
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	return conn, nil
}
