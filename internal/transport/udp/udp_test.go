package udp

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"
)

func listen(t *testing.T, addr netip.AddrPort) Socket {
	t.Helper()
	s, err := Listen(addr)
	if err != nil && addr.Addr().Is6() {
		t.Skip("no IPv6 here:", err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	_ = s.SetReadDeadline(time.Now().Add(time.Minute))
	return s
}

func read(t *testing.T, s Socket, count, room int) (got []Datagram) {
	t.Helper()
	for len(got) < count {
		batch := make([]Datagram, 7)
		for i := range batch {
			batch[i].Data = make([]byte, 0, room)
		}
		n, err := s.Read(batch)
		if err != nil {
			t.Fatal(err)
		}
		got = append(got, batch[:n]...)
	}
	return got
}

func TestBatchesArriveWithTheirSender(t *testing.T) {
	four, six := netip.MustParseAddrPort("127.0.0.1:0"), netip.MustParseAddrPort("[::1]:0")
	for name, ends := range map[string][2]netip.AddrPort{"IPv4": {four, four}, "IPv6": {six, six}, "any address to IPv4": {{}, four}} {
		t.Run(name, func(t *testing.T) {
			to, from := listen(t, ends[1]), listen(t, ends[0])
			var batch []Datagram
			for i := range 40 {
				batch = append(batch, Datagram{Addr: to.LocalAddr(), Data: bytes.Repeat([]byte{byte(i)}, 30*i)})
			}
			from.Write(batch)
			sender := netip.AddrPortFrom(ends[1].Addr(), from.LocalAddr().Port())
			for i, d := range read(t, to, len(batch), 1500) {
				if d.Addr != sender || !bytes.Equal(d.Data, batch[i].Data) {
					t.Errorf("datagram %d has %d bytes from %v", i, len(d.Data), d.Addr)
				}
			}
			to.Write([]Datagram{{Addr: sender, Data: []byte("back")}})
			if d := read(t, from, 1, 1500)[0]; d.Addr != to.LocalAddr() {
				t.Errorf("the answer came from %v", d.Addr)
			}
		})
	}
}

func TestBadDatagramCostsOnlyItself(t *testing.T) {
	s := listen(t, netip.MustParseAddrPort("127.0.0.1:0"))
	self := s.LocalAddr()
	s.Write([]Datagram{{Addr: self, Data: make([]byte, 1<<17)}, {Addr: self, Data: make([]byte, 2000)}, {Addr: self, Data: []byte("last")}})
	if got := read(t, s, 2, 100); len(got[0].Data) != 100 || string(got[1].Data) != "last" {
		t.Errorf("got %v", got)
	}
}

func TestReadEndsAtItsDeadlineAndAtClose(t *testing.T) {
	s, batch := listen(t, netip.MustParseAddrPort("127.0.0.1:0")), []Datagram{{Data: make([]byte, 10)}}
	time.AfterFunc(10*time.Millisecond, func() { _ = s.SetReadDeadline(time.Now()) })
	if _, err := s.Read(batch); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("past the deadline: %v", err)
	}
	_ = s.SetReadDeadline(time.Time{})
	time.AfterFunc(10*time.Millisecond, func() { _ = s.Close() })
	if _, err := s.Read(batch); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}
