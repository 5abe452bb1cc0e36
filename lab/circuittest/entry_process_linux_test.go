package circuittest

import (
	"crypto/rand"
	"net"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/udp"
)

// hello returns a real Hello.
func (n *Network) hello(t *testing.T) []byte {
	mock := testkit.Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(loopback)))
	defer mock.Close()
	listed := n.Nodes[0].Listed
	listed.Addr = mock.LocalAddr().(*net.UDPAddr).AddrPort()
	_ = n.puppetTo(&Node{Listed: listed}, nil)
	packet := make([]byte, link.MaxPacket)
	if packet = packet[:testkit.Must(mock.Read(packet))]; !link.IsHello(packet) {
		t.Fatalf("a link opened with %x", packet)
	}
	return packet
}

func TestEntryProcessServesThroughAFloodOfHellos(t *testing.T) {
	const bitsPerSecond, sources, users = 20e6, 100, 40
	specs := Standard(100, 1)
	specs[0].Absent, specs[0].Mbit, specs[0].Memory = true, 1000, 1<<30
	n := Start(t, specs)
	look := startProcess(t, n.Nodes[0])
	established, _ := n.dialEcho(t)
	echo(t, established, 500, nil)

	junk := []udp.Datagram{{Addr: n.Nodes[0].Listed.Addr, Data: n.hello(t)}}
	gap := time.Duration(8 * float64(len(junk[0].Data)+28) / bitsPerSecond * float64(time.Second))
	var sockets []udp.Socket
	for range sources {
		sockets = append(sockets, n.listen(loopback))
	}
	var flood sync.WaitGroup
	t.Cleanup(flood.Wait)
	flood.Go(func() {
		for sent, began := 0, time.Now(); t.Context().Err() == nil; sent++ {
			time.Sleep(time.Until(began.Add(time.Duration(sent) * gap)))
			rand.Read(junk[0].Data[1:])
			sockets[sent%sources].Write(junk)
		}
		for _, s := range sockets {
			_ = s.Close()
		}
	})
	eventually(t, "the entry sheds Hellos", func() bool { stats, _ := look(); return stats.Drops.Handshakes > 0 })

	var cold, warm time.Duration
	for range users {
		began := time.Now()
		conn, _ := n.dialEcho(t)
		echo(t, conn, 500, nil)
		cold, began = max(cold, time.Since(began)), time.Now()
		echo(t, established, 500, nil)
		warm = max(warm, time.Since(began))
		_ = conn.Close()
		time.Sleep(50 * time.Millisecond)
	}
	stats, _ := look()
	t.Logf("%d Hellos shed; the slowest echo took %v for a new user, and %v for an old one", stats.Drops.Handshakes, cold, warm)
}
