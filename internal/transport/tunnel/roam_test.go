package tunnel

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/transport/frame"
	"lanternpost/internal/transport/udp"
	"lanternpost/lab/memnet"
)

func TestNoTwoNetworksSeeOnePort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wire memnet.Network
		entry := wire.Listen(wire.NewAddr())
		defer entry.Close()
		go echoDatagrams(entry)
		listen := func() (udp.Socket, error) { return wire.Listen(wire.NewAddr()), nil }
		s := Wrap(must(listen()), Config{Listen: listen, KeepAlive: 25 * time.Second, Changed: func() {}})
		defer s.Close()
		source := netip.MustParseAddr("192.168.1.5")
		s.network.sourceTo = func(netip.AddrPort) netip.Addr { return source }
		echoes := make(chan struct{})
		go func() {
			batch := []udp.Datagram{{Data: make([]byte, frame.MaxBody)}}
			for _, err := s.Read(batch); err == nil; _, err = s.Read(batch) {
				echoes <- struct{}{}
			}
		}()
		last := s.LocalAddr()
		for _, step := range []struct {
			name  string
			event func()
			moves bool
		}{
			{"the start", func() {}, false},
			{"a keep-alive's pause", func() { time.Sleep(30 * time.Second) }, false},
			{"a new address", func() { source = source.Next() }, true},
			{"no address", func() { source = netip.Addr{} }, true},
			{"still none", func() {}, false},
			{"an address again", func() { source = netip.MustParseAddr("192.168.1.5") }, true},
			{"sleep", func() { time.Sleep(time.Hour) }, true},
			{"the app's word", s.Reset, true},
			{"nothing", func() {}, false},
		} {
			step.event()
			time.Sleep(sourceLife)
			s.Write([]udp.Datagram{{Addr: entry.LocalAddr(), Data: []byte("hello")}})
			<-echoes
			if moved := s.LocalAddr() != last; moved != step.moves {
				t.Errorf("after %s, a new port: %v", step.name, moved)
			}
			last = s.LocalAddr()
		}
	})
}
