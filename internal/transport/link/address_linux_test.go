package link

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/udp"
)

// firewall counts and spoils what does not come from the one address that it expects.
type firewall struct {
	udp.Socket
	expected netip.AddrPort
	stopped  atomic.Int64
}

func (f *firewall) Read(batch []udp.Datagram) (int, error) {
	n, err := f.Socket.Read(batch)
	for _, d := range batch[:n] {
		if d.Addr != f.expected {
			f.stopped.Add(1)
			clear(d.Data)
		}
	}
	return n, err
}

func TestHostWithManyAddressesAnswersFromTheOneThatWasDialled(t *testing.T) {
	wildcard := testkit.Must(udp.ListenDedicated(netip.AddrPort{}, nil))
	second := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), wildcard.LocalAddr().Port())
	guarded := &firewall{Socket: testkit.Must(udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))), expected: second}
	client, server := newNode(nil, nil, 20e6), newNode(nil, &serverKey, 20e6)
	client.Endpoint.socket, server.Endpoint.socket = guarded, wildcard
	for _, n := range []*node{client, server} {
		go func() { _ = n.Run() }()
		defer n.Close()
	}
	client.do(func() {
		client.link = testkit.Must(client.Dial(second, serverKey.Public, testPolicy))
		client.link.Send(client.Cells.New(cell.Data, 7))
	})
	for held, began := 1, time.Now(); held > 0; time.Sleep(10 * time.Millisecond) {
		if guarded.stopped.Load() > 0 || time.Since(began) > 15*time.Second {
			t.Fatalf("the cell was not acknowledged, and %d packets came from another address", guarded.stopped.Load())
		}
		client.do(func() { held = client.Cells.InUse() })
	}
}
