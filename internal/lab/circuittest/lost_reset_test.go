package circuittest

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/lab/testkit"
)

// The packet that carries the reset is lost, and the link closes at once unless it waits for that.
func TestAResetOutlivesTheLossOfItsPacket(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*client.Client, *client.User, *client.Conn){
		"the client closes": func(c *client.Client, _ *client.User, _ *client.Conn) { c.Close() },
		"the user closes":   func(_ *client.Client, u *client.User, _ *client.Conn) { u.Close() },
		"a later packet shows the loss": func(_ *client.Client, _ *client.User, other *client.Conn) {
			time.Sleep(5 * time.Millisecond)
			_, _ = other.Write(make([]byte, 20_000))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Simulate(t, withEntries(2), func(t *testing.T, n *Network) {
				socket, _ := n.Socket(100)
				c, ended := n.Client(socket), make(chan error, 1)
				user := testkit.Must(c.NewUser(""))
				session := user.NewSession()
				other := dial(t, session, n.Host(echoStream))
				conn := dial(t, session, n.Host(func(c net.Conn) {
					_, err := io.Copy(struct{ io.Writer }{c}, struct{ io.Reader }{c})
					ended <- err
				}))
				echo(t, conn, 300, nil)
				time.Sleep(5 * time.Second)
				lost := false
				n.watch(socket.LocalAddr()).meddle(func(_ netip.AddrPort, outbound bool, _ int) bool {
					passes := lost || !outbound
					lost = lost || outbound
					return passes
				})
				conn.Abort()
				began := time.Now()
				if end(c, user, other); time.Since(began) > time.Second {
					t.Errorf("closing took %v", time.Since(began))
				}
				select {
				case err := <-ended:
					if err == nil {
						t.Error("the destination saw a clean end")
					}
				case <-time.After(5 * time.Second):
					t.Error("the destination has seen no end")
				}
			})
		})
	}
}
