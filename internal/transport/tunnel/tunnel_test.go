package tunnel

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/transport/udp"
)

// firewall drops what its socket sends while blocked.
type firewall struct {
	udp.Socket
	blocked atomic.Bool
}

func (f *firewall) Write(batch []udp.Datagram) {
	if !f.blocked.Load() {
		f.Socket.Write(batch)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func listenUDP() udp.Socket { return must(udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))) }

// startEntry echoes datagrams, and serves tunnels on the same port number.
func startEntry(t *testing.T, maxTunnels int) *Server {
	socket := listenUDP()
	listener, err := net.Listen("tcp", socket.LocalAddr().String())
	if err != nil { // another test has that TCP port
		socket.Close()
		return startEntry(t, maxTunnels)
	}
	go func() {
		batch := []udp.Datagram{{Data: make([]byte, maxDatagram)}}
		for n, err := socket.Read(batch); err == nil; n, err = socket.Read(batch) {
			socket.Write(batch[:n])
		}
	}()
	server, done := &Server{Relay: socket.LocalAddr(), Max: maxTunnels}, make(chan error)
	go func() { done <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() {
		if err := errors.Join(<-done, socket.Close()); err != nil {
			t.Error(err)
		}
	})
	return server
}

// pingUntil sends as a link that retries would, until an echo arrives and done holds.
func pingUntil(t *testing.T, s *Socket, entry netip.AddrPort, done func() bool) {
	t.Helper()
	ping := bytes.Repeat([]byte{7}, 1200)
	batch := []udp.Datagram{{Data: make([]byte, maxDatagram)}}
	for limit := time.Now().Add(30 * time.Second); time.Now().Before(limit); {
		s.Write([]udp.Datagram{{Addr: entry, Data: ping}})
		if err := s.SetReadDeadline(time.Now().Add(100 * time.Millisecond)); err != nil {
			t.Fatal(err)
		}
		n, err := s.Read(batch)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			continue
		}
		if err != nil || n != 1 || batch[0].Addr != entry || !bytes.Equal(batch[0].Data, ping) {
			t.Fatalf("read %d datagrams from %v, %v", n, batch[0].Addr, err)
		}
		if done() {
			return
		}
	}
	t.Fatal("no echo by the expected transport")
}

func TestTurnsToTLSAndBack(t *testing.T) {
	server := startEntry(t, 4)
	wall := &firewall{Socket: listenUDP()}
	var dials atomic.Int32
	socket := Wrap(wall, func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}, func() {})
	defer socket.Close()

	pingUntil(t, socket, server.Relay, func() bool { return true })
	if dials.Load() != 0 {
		t.Fatal("dialled TCP though UDP answered")
	}
	wall.blocked.Store(true)
	pingUntil(t, socket, server.Relay, socket.Tunnelled)
	wall.blocked.Store(false)
	pingUntil(t, socket, server.Relay, func() bool { return !socket.Tunnelled() && server.Stats().Open == 0 })
}

func TestRouteIgnoresLoneAcknowledgements(t *testing.T) {
	var r route
	now := time.Unix(1e9, 0)
	for range 10 {
		if now = now.Add(time.Minute); r.sentDirect(now) {
			t.Fatal("opened a tunnel for datagrams a minute apart")
		}
	}
	tries := 0
	for range 6000 {
		if now = now.Add(100 * time.Millisecond); r.sentDirect(now) {
			tries++
		}
	}
	if tries < 10 || tries > 16 {
		t.Errorf("%d tries in ten silent minutes", tries)
	}
}

func TestServerIsBounded(t *testing.T) {
	server := startEntry(t, 1)
	dial := func() (*tls.Conn, error) {
		return tls.Dial("tcp", server.Relay.String(), &tls.Config{InsecureSkipVerify: true})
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

func FuzzFrames(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, []byte("one")), make([]byte, maxDatagram)))
	f.Add([]byte{version, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, input []byte) {
		var again []byte
		frames := newFrameReader(bytes.NewReader(input))
		for datagram, err := readFrame(frames); err == nil; datagram, err = readFrame(frames) {
			again = appendFrame(again, datagram)
		}
		if !bytes.HasPrefix(input, again) {
			t.Errorf("%x was read as %x", input, again)
		}
	})
}
