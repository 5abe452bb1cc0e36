package relay

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost/internal/base/crypt"
)

// A host sends each address only about one ICMP error a second, so a knock is repeated.
const knockGap = 400 * time.Millisecond

// PortIsVacant reports whether a host says, before ctx ends, that no process has a port. Its refusal of a datagram must quote
// that datagram, so that nobody off the path can forge it. It must also answer TCP with a reset, where a firewall that rejects all sends ICMP.
func PortIsVacant(ctx context.Context, addr netip.AddrPort) bool {
	return refusesUDP(ctx, addr) && resetsTCP(ctx, addr)
}

func refusesUDP(ctx context.Context, addr netip.AddrPort) bool {
	var icmp icmpErrors
	defer icmp.close()
	conn, err := icmp.dial(ctx, "udp", addr)
	if err != nil {
		return false
	}
	defer conn.Close()
	for nonce := crypt.NewSecret(); ctx.Err() == nil; {
		_ = conn.SetDeadline(time.Now().Add(knockGap)) // fails only once closed
		if _, err = conn.Write(nonce[:]); err == nil {
			_, err = conn.Read(make([]byte, 1))
		}
		if timeout, ok := errors.AsType[net.Error](err); !ok || !timeout.Timeout() {
			quoted, _ := icmp.next()
			return errors.Is(err, unix.ECONNREFUSED) && bytes.Equal(quoted, nonce[:])
		}
	}
	return false
}

func resetsTCP(ctx context.Context, addr netip.AddrPort) bool {
	var icmp icmpErrors
	defer icmp.close()
	conn, err := icmp.dial(ctx, "tcp", addr)
	if err == nil {
		_ = conn.Close()
	}
	_, byICMP := icmp.next()
	return errors.Is(err, unix.ECONNREFUSED) && !byICMP
}

// icmpErrors are those of one socket. They outlast a dial that fails.
type icmpErrors struct {
	fd   int
	open bool
}

func (e *icmpErrors) dial(ctx context.Context, network string, addr netip.AddrPort) (net.Conn, error) {
	level, option := unix.SOL_IP, unix.IP_RECVERR
	if !addr.Addr().Unmap().Is4() {
		level, option = unix.SOL_IPV6, unix.IPV6_RECVERR
	}
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		closed := socket.Control(func(fd uintptr) {
			e.close()
			if err = unix.SetsockoptInt(int(fd), level, option, 1); err == nil {
				e.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
				e.open = err == nil
			}
		})
		return errors.Join(closed, err)
	}}
	return dialer.DialContext(ctx, network, addr.String())
}

// next returns what the oldest error quotes of the payload.
func (e *icmpErrors) next() (quoted []byte, ok bool) {
	if !e.open {
		return nil, false
	}
	quoted = make([]byte, 64)
	n, _, _, _, err := unix.Recvmsg(e.fd, quoted, nil, unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT)
	return quoted[:max(n, 0)], err == nil
}

func (e *icmpErrors) close() {
	if e.open {
		_, e.open = unix.Close(e.fd), false
	}
}
