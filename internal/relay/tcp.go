package relay

import (
	"context"
	"net"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/transport/tcp"
)

// pacingShare is the part of the access link that one upload may use.
const pacingShare = 0.9

// tcpSegment is the payload of a full TCP packet under tcp.Limit.
const tcpSegment = 1208

// withHeaders returns what n bytes of TCP take on the wire, and what their
// acknowledgements take the other way.
func withHeaders(n int) (size, acks int) {
	const headers = 52
	overhead := (n + tcpSegment - 1) / tcpSegment * headers
	return n + overhead, overhead / 2
}

// TCPConn is an exit's connection to a destination. It shares the exit's access link
// with the cells, and left alone it would fill that link's buffer both ways.
type TCPConn interface {
	net.Conn
	CloseWrite() error
	SetLinger(seconds int) error
	// SetPacingRate keeps writes to a rate in bytes a second, and from piling up unsent.
	SetPacingRate(rate float64)
	// Path returns the least round trip and the bytes of a full segment, or zeros if they are unknown.
	Path() (roundTrip time.Duration, segment int)
	// Queue returns how much longer than the least its round trips may now take, or clock.Never if that is
	// unknown. Refused says that the host's own queue had no room for what was last written.
	Queue() (queue time.Duration, refused bool)
	// SetReceiveWindow bounds the bytes that the destination may have in flight.
	SetReceiveWindow(bytes int)
}

// keepAlive finds a destination that has vanished, and outlasts any outage that the circuit would.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: onion.Renewal, Interval: onion.Lease / 10, Count: 11}

type kernelConn struct{ *tcp.Conn }

func (r *Relay) dialKernel(ctx context.Context, address string) (TCPConn, error) {
	dialer := net.Dialer{Control: tcp.Limit(r.checkAddress(address)), KeepAliveConfig: keepAlive}
	dialer.SetMultipathTCP(false)
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return kernelConn{tcp.Wrap(conn.(*net.TCPConn))}.outlasting(onion.Hold), nil
}

// receiveWindow holds a destination to its grant of the inbound link.
type receiveWindow struct {
	setAt clock.Time
	due   int // bytes until it is worth three system calls again
}

func (w *receiveWindow) follow(conn TCPConn, now clock.Time, received int, rate float64) {
	const period, slack, most = 40 * time.Millisecond, 4 * time.Millisecond, 2 << 20
	w.due -= received
	if now-w.setAt < period || w.due > 0 {
		return
	}
	w.setAt, w.due = now, 3*tcpSegment
	if roundTrip, segment := conn.Path(); segment > 0 {
		conn.SetReceiveWindow(min(max(int(rate*(roundTrip+slack).Seconds()), 3*segment), most))
	}
}
