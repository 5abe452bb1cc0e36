package tunnel

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"lanternpost/internal/transport/frame"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/udp"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func listenUDP() udp.Socket { return must(udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))) }

func echoDatagrams(socket udp.Socket) {
	batch := []udp.Datagram{{Data: make([]byte, frame.MaxBody)}}
	for n, err := socket.Read(batch); err == nil; n, err = socket.Read(batch) {
		socket.Write(batch[:n])
	}
}

// startEntry echoes datagrams, and serves tunnels on the same port number.
func startEntry(t *testing.T, maxTunnels int) (*Server, netip.AddrPort) {
	socket := listenUDP()
	listener, err := net.Listen("tcp", socket.LocalAddr().String())
	if err != nil { // another test has that TCP port
		socket.Close()
		return startEntry(t, maxTunnels)
	}
	go echoDatagrams(socket)
	dialRelay := func() (net.Conn, error) { return net.Dial("udp", socket.LocalAddr().String()) }
	server, done := &Server{DialRelay: dialRelay, Max: maxTunnels}, make(chan error)
	go func() { done <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() {
		if err := errors.Join(<-done, socket.Close()); err != nil {
			t.Error(err)
		}
	})
	return server, socket.LocalAddr()
}

func TestServerIsBounded(t *testing.T) {
	server, addr := startEntry(t, 1)
	dial := func() (*tls.Conn, error) {
		return tls.Dial("tcp", addr.String(), &tls.Config{InsecureSkipVerify: true})
	}
	first := must(dial())
	defer first.Close()
	if _, err := dial(); err == nil || server.Stats() != (Stats{Open: 1, Refused: 1}) {
		t.Errorf("a tunnel past the limit: %v, %+v", err, server.Stats())
	}
	must(first.Write([]byte("GET / HTTP/1.1\r\n\r\n")))
	if reply, _ := io.ReadAll(first); len(reply) > 0 {
		t.Errorf("a bad frame got the reply %q", reply)
	}
}

func TestOneSourceCannotSpendARelaysHandshakes(t *testing.T) {
	t.Run("tunnels at once", func(t *testing.T) { testHellosOfOneSource(t, false) })
	t.Run("one after another", func(t *testing.T) { testHellosOfOneSource(t, true) })
}

func testHellosOfOneSource(t *testing.T, closeEach bool) {
	server, addr := startEntry(t, maxPerSource)
	const tunnels, each = 8, 100
	hello, answered, began := []byte{0x20}, 0, time.Now()
	for range tunnels {
		conn := must(tls.Dial("tcp", addr.String(), &tls.Config{InsecureSkipVerify: true}))
		defer conn.Close()
		must(conn.Write(appendFrame(bytes.Repeat(appendFrame(nil, hello), each), []byte("last"))))
		for frames := frame.NewReader(conn); link.IsHello(must(readFrame(frames, func([]byte) {}))); {
			answered++
		}
		for closeEach && server.Stats().Open > 0 {
			conn.Close()
			time.Sleep(time.Millisecond)
		}
	}
	if most := helloBurst + helloRate*time.Since(began).Seconds(); answered < helloBurst || float64(answered) > most {
		t.Errorf("%d of %d Hellos reached the relay", answered, tunnels*each)
	}
}

func TestUDPFromAroundAProxyIsNotRead(t *testing.T) {
	inner, entry, stranger := listenUDP(), listenUDP(), listenUDP()
	defer entry.Close()
	defer stranger.Close()
	s := Wrap(inner, Config{Proxied: func(string) bool { return true }, Changed: func() {}})
	defer s.Close()
	s.Introduce(entry.LocalAddr(), netip.AddrPort{})
	for _, from := range []udp.Socket{entry, stranger} {
		from.Write([]udp.Datagram{{Addr: inner.LocalAddr(), Data: []byte("are you there?")}})
	}
	_ = s.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if n, err := s.Read([]udp.Datagram{{Data: make([]byte, frame.MaxBody)}}); n > 0 || err == nil {
		t.Errorf("read %d datagrams, with the error %v", n, err)
	}
}

func FuzzFrames(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, []byte("one")), make([]byte, frame.MaxBody)))
	f.Add([]byte{byte(frame.Datagram), 0xff, 0xff, 1})
	f.Add(appendFrame([]byte{byte(frame.LastKind), 0, 1, 'x'}, []byte("one")))
	f.Fuzz(func(t *testing.T, input []byte) {
		frames, rest := frame.NewReader(bytes.NewReader(input)), input
		for datagram, err := readFrame(frames, func([]byte) {}); err == nil; datagram, err = readFrame(frames, func([]byte) {}) {
			for rest[0] != byte(frame.Datagram) {
				rest = rest[frame.HeaderBytes+int(rest[1])<<8+int(rest[2]):]
			}
			var found bool
			if rest, found = bytes.CutPrefix(rest, appendFrame(nil, datagram)); !found {
				t.Fatalf("%x was read from %x", datagram, input)
			}
		}
	})
}
