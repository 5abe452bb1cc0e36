package socks

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

// The early data is more than a circuit takes before it is built, so the reply's write is the first to meet the reset.
func TestAResetBeforeTheReplyIsNoCleanEnd(t *testing.T) {
	p := startProxy(t, lanterntest.New(t), &Server{})
	address := netip.MustParseAddrPort(testkit.Serve(t, func(conn *net.TCPConn) {
		if n, err := io.Copy(io.Discard, conn); err == nil {
			t.Errorf("a clean end after %d bytes", n)
		}
	}))
	var programs sync.WaitGroup
	for range 40 {
		programs.Go(func() {
			conn := testkit.Must(net.Dial("tcp", p.address)).(*net.TCPConn)
			defer conn.Close()
			_, _ = conn.SetLinger(0), conn.SetDeadline(time.Now().Add(testkit.Patience))
			_, _ = io.WriteString(conn, "\x05\x01\x00")
			_, _ = io.ReadFull(conn, make([]byte, 2))
			port := []byte{byte(address.Port() >> 8), byte(address.Port())}
			_, _ = fmt.Fprintf(conn, "\x05\x01\x00\x01%s%s%s", address.Addr().AsSlice(), port, make([]byte, 120_000))
		})
	}
	programs.Wait()
	time.Sleep(2 * time.Second)
}

func TestAProgramThatOnlyWritesIsResetWithItsCircuit(t *testing.T) {
	p, stuck := startProxy(t, lanterntest.New(t), &Server{}), make(chan struct{})
	conn, _ := p.connect(t, "u", "p", testkit.Serve(t, func(conn *net.TCPConn) {
		for err, answer := error(nil), make([]byte, 32<<10); err == nil; {
			_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
			_, err = conn.Write(answer)
		}
		close(stuck)
		<-t.Context().Done()
	}), "")
	<-stuck
	p.newest.Load().Abort()
	_ = conn.SetDeadline(time.Now().Add(testkit.Patience))
	var err error
	for request := make([]byte, 32<<10); err == nil; {
		_, err = conn.Write(request)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the write hangs")
	}
}

// Both programs end their side before the reply, and only the one that half-closes is there to get it.
func TestAProgramThatGivesUpBeforeTheReplyIsNoCleanEnd(t *testing.T) {
	network := lanterntest.New(t)
	for _, givesUp := range []bool{true, false} {
		ended := make(chan error, 1)
		address := netip.MustParseAddrPort(testkit.Serve(t, func(conn *net.TCPConn) {
			_ = conn.SetDeadline(time.Now().Add(testkit.Patience))
			_, err := io.Copy(io.Discard, conn)
			ended <- err
		}))
		gone := make(chan struct{})
		cfg, served := network.Config, make(chan struct{})
		rig.Of(&cfg).OnCircuit = func(string, *client.Conn) { <-gone }
		c := testkit.Must(lanternpost.New(cfg))
		defer c.Close()
		server := &Server{Client: c}
		defer server.identities.closeAll()
		proxy := testkit.Serve(t, func(conn *net.TCPConn) {
			defer close(served)
			_ = server.serve(t.Context(), conn)
		})

		conn := testkit.Must(net.Dial("tcp", proxy)).(*net.TCPConn)
		defer conn.Close()
		_, _ = io.WriteString(conn, "\x05\x01\x00")
		testkit.Must(io.ReadFull(conn, make([]byte, 2)))
		_, _ = fmt.Fprintf(conn, "\x05\x01\x00\x01%s%s", address.Addr().AsSlice(), []byte{byte(address.Port() >> 8), byte(address.Port())})
		if _ = conn.CloseWrite(); givesUp {
			_ = conn.Close()
		}
		time.Sleep(300 * time.Millisecond) // the exit connects meanwhile, so the reply and the end meet
		close(gone)
		if err := <-ended; errors.Is(err, syscall.ECONNRESET) != givesUp || (err == nil) == givesUp {
			t.Errorf("gives up: %v, and the destination saw %v", givesUp, err)
		}
		<-served
	}
}
