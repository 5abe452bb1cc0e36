package socks

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/udp"
	"lanternpost/lanterntest"
)

type deafSocket struct {
	udp.Socket
	deaf *atomic.Bool
}

func (s deafSocket) Read(batch []udp.Datagram) (int, error) {
	n, err := s.Socket.Read(batch)
	if s.deaf.Load() {
		n = 0
	}
	return n, err
}

// sendEarly asks for a connection, and sends data without waiting for the reply.
func (p *proxy) sendEarly(address, early string) *net.TCPConn {
	conn, to := testkit.Must(net.Dial("tcp", p.address)), netip.MustParseAddrPort(address)
	_ = conn.SetDeadline(time.Now().Add(testkit.Patience))
	testkit.Must(io.WriteString(conn, "\x05\x01\x00"))
	testkit.Must(io.ReadFull(conn, make([]byte, 2)))
	testkit.Must(fmt.Fprintf(conn, "\x05\x01\x00\x01%s%s%s", to.Addr().AsSlice(), []byte{byte(to.Port() >> 8), byte(to.Port())}, early))
	return conn.(*net.TCPConn)
}

// startDeafProxy returns a proxy that has a link and hears nothing more on it, and a destination.
// Its consensus outlasts the test, since no early data leaves on a late one.
func startDeafProxy(t *testing.T) (*proxy, string) {
	network := testkit.Must(lanterntest.Start(testkit.Context(t), lanterntest.Options{}))
	t.Cleanup(func() { testkit.Must(0, network.Close()) })
	var deaf atomic.Bool
	hooks := rig.Of(&network.Config)
	hooks.NoTunnel, hooks.WrapSocket = true, func(s udp.Socket) udp.Socket { return deafSocket{s, &deaf} }
	p := startProxy(t, network, &Server{})
	address := testkit.Serve(t, testkit.Echo)
	p.connect(t, "u", "p", address, "") // which opens the link
	deaf.Store(true)
	return p, address
}

// The build has left, and the proxy gives up without an answer. It can vouch only for data that it has not sent.
func TestARefusedRequestHasNotLeft(t *testing.T) {
	for _, early := range []string{"pay", ""} {
		p, _ := startDeafProxy(t) // a new one, since one request can fill the window of a link that hears nothing
		var arrived atomic.Bool
		before := p.newest.Load()
		conn := p.sendEarly(testkit.Serve(t, func(far *net.TCPConn) {
			_, err := io.ReadFull(far, make([]byte, len(early)))
			arrived.Store(err == nil)
			testkit.Echo(far)
		}), early)
		defer conn.Close()
		testkit.Eventually(t, "the request to arrive", func() bool { return arrived.Load() && p.newest.Load() != before })
		p.newest.Load().Abort()
		answer, err := io.ReadAll(conn)
		refused, reset := len(answer) > 1 && replyCode(answer[1]) != succeeded, len(answer) == 0 && errors.Is(err, syscall.ECONNRESET)
		if refused != (early == "") || reset == refused {
			t.Errorf("after %q the proxy answered %v, %v", early, answer, err)
		}
	}
}

func TestDataBehindTheRequestArrivesThoughItsProgramHasClosed(t *testing.T) {
	p, notes := startProxy(t, lanterntest.New(t), &Server{}), make(chan string)
	address := testkit.Serve(t, func(conn *net.TCPConn) {
		_, _ = io.WriteString(conn, "hello")
		note, _ := io.ReadAll(conn)
		notes <- string(note)
	})
	arrived := 0
	for range 20 {
		_ = p.sendEarly(address, "note").Close()
		if <-notes == "note" {
			arrived++
		}
	}
	if arrived < 5 { // as over TCP, the reset for the greeting may overtake a note
		t.Errorf("%d of 20 notes arrived", arrived)
	}
}

func TestAHalfCloseDoesNotWaitForItsProgramToRead(t *testing.T) {
	p, stuck, ended := startProxy(t, lanterntest.New(t), &Server{}), make(chan struct{}), make(chan error, 1)
	conn, _ := p.connect(t, "u", "p", testkit.Serve(t, func(conn *net.TCPConn) {
		for err, answer := error(nil), make([]byte, 32<<10); err == nil; {
			_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
			_, err = conn.Write(answer)
		}
		close(stuck)
		_ = conn.SetReadDeadline(time.Now().Add(testkit.Patience / 2))
		_, err := io.Copy(io.Discard, conn)
		ended <- err
	}), "")
	<-stuck
	_ = conn.CloseWrite()
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

func TestAStoppingProxyResetsARequestThatMayHaveArrived(t *testing.T) {
	p, address := startDeafProxy(t)
	var conns []*net.TCPConn
	for range 10 {
		conns = append(conns, p.sendEarly(address, "pay"))
	}
	time.Sleep(500 * time.Millisecond)
	p.stop()
	for _, conn := range conns {
		if answer, err := io.ReadAll(conn); len(answer) == 0 && !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("with no answer, the connection ended with %v", err)
		}
		conn.Close()
	}
}
