package udp

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestWildcardSocketOfEitherFamilyAnswersFromTheAddressAsked(t *testing.T) {
	for _, family := range []string{"udp", "udp4"} {
		conn, err := net.ListenUDP(family, nil)
		if err != nil {
			t.Fatal(err)
		}
		server, client := &socket{UDPConn: conn}, listen(t, netip.MustParseAddrPort("127.0.0.1:0"))
		defer server.Close()
		if err := server.init(conn); err != nil {
			t.Fatal(err)
		}
		asked := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.3"), server.LocalAddr().Port())
		batch := []Datagram{{Addr: asked, Data: []byte("x")}}
		client.Write(batch)
		if _, err := server.Read(batch); err != nil {
			t.Fatal(err)
		}
		server.Write(batch)
		_ = client.SetReadDeadline(time.Now().Add(10 * time.Second))
		if _, err := client.Read(batch); err != nil || batch[0].Addr != asked {
			t.Errorf("%s: the answer came from %v, %v", family, batch[0].Addr, err)
		}
	}
}

func TestDatagramWithoutAStampHasNoArrival(t *testing.T) {
	s := listen(t, netip.MustParseAddrPort("127.0.0.1:0")).(*socket)
	_ = s.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 0) })
	batch := []Datagram{{Addr: s.LocalAddr(), Data: []byte("x")}}
	s.Write(batch)
	if _, err := s.Read(batch); err != nil || !batch[0].Arrived.IsZero() {
		t.Errorf("it arrived at %v, %v", batch[0].Arrived, err)
	}
}

func TestLateReaderGetsWhatCameAndWhen(t *testing.T) {
	s, batch := listen(t, netip.MustParseAddrPort("127.0.0.1:0")), []Datagram{{Data: make([]byte, 10)}}
	// The kernel starts to stamp a moment after the first socket asks.
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); {
		before := time.Now()
		s.Write([]Datagram{{Addr: s.LocalAddr(), Data: []byte("x")}})
		_ = s.SetReadDeadline(before)
		time.Sleep(50 * time.Millisecond)
		reading := time.Now()
		if n, err := s.Read(batch); n != 1 || err != nil {
			t.Fatalf("past its deadline it read %d, %v", n, err)
		}
		if at := batch[0].Arrived; at.After(before.Add(-time.Millisecond)) && at.Before(reading) {
			return
		}
	}
	t.Errorf("the arrival was given as %v", batch[0].Arrived)
}
