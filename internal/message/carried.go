package message

import (
	"net"
	"sync/atomic"
)

// meter counts the bytes that bring the awaited answer nearer: those from the inbox, and those of the oldest
// message without a receipt. An exit takes later frames too, however dead the inbox is.
type meter struct {
	received atomic.Int64

	// Under the stream's lock.
	of               *Delivery // the oldest message that is on its way, or nil
	earlier, current int64     // the bytes that have counted for earlier messages, and for this one
	base, most       int64     // what the exit had taken as this one became the oldest, and how much more may count
}

// meteredConn is a connection whose reads a meter counts.
type meteredConn struct {
	net.Conn
	meter *meter
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.meter.received.Add(int64(n))
	return n, err
}

// taken returns what the exit has acknowledged, plus a constant for a circuit that had earlier connections.
func (c *connection) taken() int64 { return int64(c.circuit.Carried()) - c.meter.received.Load() }

// oldestWritten is called with the lock held. It returns nil if the connection has no message on its way.
func (c *connection) oldestWritten() *Delivery {
	if c.written == 0 || len(c.stream.queue) == 0 {
		return nil
	}
	return c.stream.queue[0]
}

// meterOldest is called with the lock held, once another message is the oldest.
func (c *connection) meterOldest(oldest *Delivery) {
	m := &c.meter
	m.of, m.earlier, m.current, m.base, m.most = oldest, m.earlier+m.current, 0, c.taken(), 0
	if owed, _ := c.owed(); owed >= leastProgress {
		m.most = int64(owed + owed/8 + leastProgress) // a circuit counts each cell as full
	}
}

// sealOldest is called with the lock held, between two writes. The circuit then has all of the oldest message, so nothing
// that is written later counts for it.
func (c *connection) sealOldest() {
	if m := &c.meter; m.most > m.current && c.welcomed { // before a welcome, early data may yet be written again
		outstanding := int64(c.circuit.Outstanding()) // first, so that an acknowledgement meanwhile is not missed
		m.most = min(m.most, c.taken()+outstanding-m.base)
	}
}

// carried is called with the lock held, and returns the meter's count. It adds what the inbox says has arrived,
// since the circuit sees bytes only as far as the exit, whose socket may take a whole message.
func (c *connection) carried() uint64 {
	m := &c.meter
	m.current = max(m.current, min(c.taken()-m.base, m.most))
	return uint64(m.received.Load()+m.earlier+m.current) + c.arrived
}
