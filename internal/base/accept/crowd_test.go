package accept

import (
	"net"
	"testing"
)

type visitor struct {
	net.Conn
	host   byte
	closed bool
}

func (v *visitor) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, v.host)} }

func (v *visitor) Close() error {
	v.closed = true
	return nil
}

func TestAFloodOfConnectionsDisplacesOnlyItself(t *testing.T) {
	const limit = 256
	c := NewCrowd(limit)
	var all []*visitor
	arrive := func(host byte) *visitor {
		all = append(all, &visitor{host: host})
		c.join(all[len(all)-1])
		return all[len(all)-1]
	}
	var members []*visitor
	for i := range 5000 {
		if arrive(byte(i % 3)); i%500 == 0 {
			members = append(members, arrive(byte(10+len(members))))
		}
	}
	for _, member := range members {
		if member.closed {
			t.Errorf("host %d lost its only connection", member.host)
		}
	}
	open := 0
	for _, v := range all {
		if c.Leave(v); !v.closed {
			open++
		}
	}
	if open != limit || len(c.open)+len(c.bySource) > 0 {
		t.Errorf("%d were open, and %d connections and %d sources are still held", open, len(c.open), len(c.bySource))
	}
}
