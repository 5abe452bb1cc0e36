package link

import (
	"net/netip"
	"testing"
	"time"

	"lanternpost/internal/transport/udp"
	"lanternpost/lab/memnet"
)

// costlySocket sends 4,000 packets a second, as a node that is short of CPU would.
type costlySocket struct{ udp.Socket }

func (s costlySocket) Write(batch []udp.Datagram) {
	time.Sleep(time.Duration(len(batch)) * 250 * time.Microsecond)
	s.Socket.Write(batch)
}

func TestAFloodOfHellosDoesNotOverloadASlowNode(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		_ = r.server.Close()
		n := newNode(r.wire.Listen(r.server.socket.LocalAddr()), &serverKey, 1e9)
		n.Endpoint.socket, r.server = costlySocket{n.socket}, n
		go func() { _ = n.Run() }()
		for step := range 4000 { // 10,000 a second, from ten sources
			for i := 10 * step; i < 10*step+10; i++ {
				junk := append(appendPrefix(nil, typeHello, uint32(i)), make([]byte, welcomeSize-prefixSize)...)
				from := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 9, 9, byte(i % 10)}), 1)
				r.wire.Inject(memnet.Packet{From: from, To: n.socket.LocalAddr(), Data: junk})
			}
			if step == 1000 {
				r.dial()
			}
			time.Sleep(time.Millisecond)
		}
		n.do(func() {
			if worked := n.Counters.Malformed; n.Overloaded() || n.accepted != 1 || worked > 2*unprovenBurst {
				t.Errorf("overloaded: %v, with %d links, and %d junk Hellos got a handshake", n.Overloaded(), n.accepted, worked)
			}
		})
		_ = n.Close()
		time.Sleep(time.Second)
	})
}
