package relayd

import (
	"net"
	"sync/atomic"
)

// What TCP adds, for traffic that package relay does not count.
const (
	tcpHeaderBytes = 52
	tcpSegment     = 1448
	// tcpOpenClose is each direction's packets that carry no data.
	tcpOpenClose = 3 * tcpHeaderBytes
	// tlsOpenHeaders is those of each direction's packets in a TLS handshake.
	tlsOpenHeaders = 3 * tcpHeaderBytes
	// A tunnelled datagram has TCP, TLS and frame headers in place of UDP's.
	tunnelExtraBytes = tcpHeaderBytes + 22 + 3 - 28
	// ackBytes flow back for each segment, as every second one is acknowledged.
	ackBytes = tcpHeaderBytes / 2
)

type bytesMoved struct{ in, out int64 }

// traffic estimates the bytes on the wire of TCP connections.
type traffic struct{ in, out atomic.Int64 }

func (t *traffic) total() bytesMoved { return bytesMoved{t.in.Load(), t.out.Load()} }

func (t *traffic) count(conn net.Conn) net.Conn {
	t.in.Add(tcpOpenClose)
	t.out.Add(tcpOpenClose)
	return countedConn{conn, t}
}

type countedConn struct {
	net.Conn
	traffic *traffic
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	addSegments(&c.traffic.in, &c.traffic.out, int64(n))
	return n, err
}

func (c countedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	addSegments(&c.traffic.out, &c.traffic.in, int64(n))
	return n, err
}

func addSegments(forth, back *atomic.Int64, payload int64) {
	segments := (payload + tcpSegment - 1) / tcpSegment
	forth.Add(payload + segments*tcpHeaderBytes)
	back.Add(segments * ackBytes)
}
