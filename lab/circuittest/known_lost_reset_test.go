//go:build knownbugs

package circuittest

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"
)

// The line is down for longer than Close waits.
func TestKnownBugLostReset(t *testing.T) {
	Simulate(t, withEntries(2), func(t *testing.T, n *Network) {
		socket, _ := n.Socket(100)
		c, ended := n.Client(socket), make(chan struct{})
		conn := dial(t, n.Session(c), n.Host(func(c net.Conn) {
			defer close(ended)
			_, _ = io.Copy(struct{ io.Writer }{c}, struct{ io.Reader }{c})
		}))
		echo(t, conn, 300, nil)
		back := time.Now().Add(3 * time.Second)
		n.watch(socket.LocalAddr()).meddle(func(netip.AddrPort, bool, int) bool { return time.Now().After(back) })
		conn.Abort()
		c.Close()
		select {
		case <-ended:
		case <-time.After(time.Minute):
			t.Error("after a minute the destination has seen no end")
		}
	})
}
