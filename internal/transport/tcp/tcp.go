// Package tcp opens connections whose packets fit in 1,280 bytes, as a link's do.
// Linux otherwise hangs on a path that drops larger ones and sends no ICMP.
package tcp

import (
	"context"
	"net"
	"net/netip"
	"syscall"
)

// maxSegment leaves room for the headers of IPv6 and TCP. It holds in both directions.
const maxSegment = 1280 - 40 - 20

// Dial opens a connection with small packets, unless it is on loopback.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return Race(ctx, &net.Dialer{Control: limitUnlessLoopback}, network, address)
}

type smallPacketsKey struct{}

// WithSmallPackets asks DialPlainly for those, through any proxy's dialer that lies between.
func WithSmallPackets(ctx context.Context) context.Context {
	return context.WithValue(ctx, smallPacketsKey{}, true)
}

// WantsSmallPackets reports whether ctx comes from WithSmallPackets.
func WantsSmallPackets(ctx context.Context) bool { return ctx.Value(smallPacketsKey{}) != nil }

// DialPlainly opens a connection with packets of the size that other programs use, unless ctx wants small ones.
func DialPlainly(ctx context.Context, network, address string) (net.Conn, error) {
	var dialer net.Dialer
	if WantsSmallPackets(ctx) {
		dialer.Control = func(_, _ string, socket syscall.RawConn) error { return Limit(socket) }
	}
	return Race(ctx, &dialer, network, address)
}

func limitUnlessLoopback(_, address string, socket syscall.RawConn) error {
	if to, _ := netip.ParseAddrPort(address); to.Addr().IsLoopback() {
		return nil
	}
	return Limit(socket)
}

// Limit gives small packets to a socket that has yet to connect.
func Limit(socket syscall.RawConn) error { return limit(socket, maxSegment) }

// LimitLoosely allows packets four times as large as Limit does, for test networks.
func LimitLoosely(socket syscall.RawConn) error { return limit(socket, 4*maxSegment) }

func limit(socket syscall.RawConn, bytes int) error {
	return socket.Control(func(fd uintptr) { setMaxSegment(fd, bytes) })
}
