package circuittest

import (
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/lab/memnet"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/relay"
)

// Simulate runs test on a network in memory, in simulated time. Its destinations
// must come from Host, because a goroutine that waits on the kernel stops the clock.
func Simulate(t *testing.T, specs []Spec, test func(*testing.T, *Network)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // a goroutine that outlasts this fails the test
		test(t, start(t, specs, new(memnet.Network)))
	})
}

type hosted struct {
	listener net.Listener
	handle   func(net.Conn)
}

// Host runs a destination in memory, and returns its address. It has no buffers.
func (n *Network) Host(handle func(net.Conn)) string {
	listener := testkit.Must(net.Listen("tcp", loopback.String()))
	n.t.Cleanup(func() { _ = listener.Close() })
	n.hosted.Store(listener.Addr().String(), &hosted{listener, handle})
	return listener.Addr().String()
}

// divert swaps an exit's connection to a hosted destination for one in memory.
func (n *Network) divert(conn net.Conn) net.Conn {
	found, ok := n.hosted.Load(conn.RemoteAddr().String())
	if !ok {
		return conn
	}
	h := found.(*hosted)
	accepted, err := h.listener.Accept()
	_ = conn.(relay.TCPConn).SetLinger(0) // or a fuzzer would leave every port in TIME_WAIT
	if _ = conn.Close(); err == nil {
		_ = accepted.Close()
	}
	exitIn, hostOut := net.Pipe()
	hostIn, exitOut := net.Pipe()
	go func() {
		host := duplex{hostIn, hostOut}
		defer host.Close()
		h.handle(host)
	}()
	return duplex{exitIn, exitOut}
}

// duplex is a connection whose directions close apart.
type duplex struct {
	net.Conn // for reading
	out      net.Conn
}

func (d duplex) Write(b []byte) (int, error)        { return d.out.Write(b) }
func (d duplex) SetWriteDeadline(t time.Time) error { return d.out.SetWriteDeadline(t) }
func (d duplex) CloseWrite() error                  { return d.out.Close() }
func (d duplex) Close() error                       { return errors.Join(d.Conn.Close(), d.out.Close()) }
