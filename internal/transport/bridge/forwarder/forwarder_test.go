package forwarder

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/bridge/wire"
	"lanternpost/internal/transport/frame"
)

func listenUDP(t *testing.T) (*net.UDPConn, netip.AddrPort) {
	conn := testkit.Must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IP{127, 0, 0, 1}}))
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(testkit.Patience))
	return conn, conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

func serve(t *testing.T, how func(context.Context, net.Listener) error) string {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	testkit.Daemon(t, func(ctx context.Context) error { return how(ctx, listener) })
	return listener.Addr().String()
}

func call(t *testing.T, address string) (net.Conn, *wire.Reader, error) {
	conn := testkit.Must(net.Dial("tcp", address))
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetReadDeadline(time.Now().Add(testkit.Patience))
	reader := wire.NewReader(conn)
	return conn, reader, errors.Join(reader.Greeting(), wire.Greet(conn), reader.Greeting())
}

func send(conn net.Conn, datagrams ...wire.Datagram) {
	queue := make(chan wire.Datagram, len(datagrams))
	for _, d := range datagrams {
		queue <- d
	}
	close(queue)
	wire.Send(context.Background(), conn, queue)
}

func TestABridgeForwardsOnlyToAndFromEntries(t *testing.T) {
	entry, listed := listenUDP(t)
	other, unlisted := listenUDP(t)
	f := &Forwarder{IsEntry: func(addr netip.AddrPort) bool { return addr == listed }, Max: 1}
	conn, reader, err := call(t, serve(t, f.ServePlain))
	if err != nil {
		t.Fatal(err)
	}
	send(conn, wire.Datagram{Entry: unlisted, Data: []byte("no")}, wire.Datagram{Entry: listed, Data: []byte("hello")})
	buffer := make([]byte, frame.MaxBody)
	n, port, err := entry.ReadFromUDPAddrPort(buffer)
	if string(buffer[:n]) != "hello" {
		t.Fatalf("the entry got %q, %v", buffer[:n], err)
	}
	testkit.Must(entry.WriteToUDPAddrPort([]byte("first"), unlisted))
	if n := testkit.Must(other.Read(buffer)); string(buffer[:n]) != "first" {
		t.Errorf("an unlisted address got %q", buffer[:n])
	}
	testkit.Must(other.WriteToUDPAddrPort([]byte("stranger"), port))
	testkit.Must(entry.WriteToUDPAddrPort(nil, port))
	testkit.Must(entry.WriteToUDPAddrPort([]byte("welcome"), port))
	if d, err := reader.Next(); d.Entry != listed || string(d.Data) != "welcome" {
		t.Errorf("the caller got %q from %v, %v", d.Data, d.Entry, err)
	}
}

func TestACallersHellosAreRationed(t *testing.T) {
	entry, listed := listenUDP(t)
	f := &Forwarder{IsEntry: func(netip.AddrPort) bool { return true }, Max: 1}
	began, hellos := time.Now(), 0
	conn, _, _ := call(t, serve(t, f.ServePlain))
	for range 4 * helloBurst {
		send(conn, wire.Datagram{Entry: listed, Data: []byte{0x10}}, wire.Datagram{Entry: listed, Data: []byte("mark")})
		for testkit.Must(entry.Read(make([]byte, 4))) == 1 {
			hellos++
		}
	}
	if hellos < helloBurst || float64(hellos) > helloBurst+1+helloRate*time.Since(began).Seconds() {
		t.Errorf("%d passed in %v", hellos, time.Since(began))
	}
}

func TestAFullBridgeRefusesAtOnceOnBothPorts(t *testing.T) {
	var refused atomic.Int64
	f := &Forwarder{Max: 1, OnFull: func() { refused.Add(1) }}
	plain, web := serve(t, f.ServePlain), "ws://"+serve(t, f.ServeWebSockets)
	first, _, err := websocket.Dial(t.Context(), web, nil) //nolint:bodyclose // the library does
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = first.CloseNow() }()
	_, answer, _ := websocket.Dial(t.Context(), web, nil) //nolint:bodyclose // the library does
	if _, _, err := call(t, plain); err == nil || answer.StatusCode != http.StatusServiceUnavailable || refused.Load() != 2 {
		t.Errorf("%v, status %d, %d refusals", err, answer.StatusCode, refused.Load())
	}
	_ = first.Write(t.Context(), websocket.MessageBinary, []byte("not a frame"))
	testkit.Eventually(t, "the place of a caller that sent nonsense", func() bool {
		_, _, err := call(t, plain)
		return err == nil
	})
}
