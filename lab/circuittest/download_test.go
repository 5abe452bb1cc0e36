package circuittest

import (
	"io"
	"net"
	"testing"
	"time"
)

// A new link cuts its first cells in two, until a probe finds that its path is wide. The last halves
// must not then wait behind the rest of the transfer, which cannot be read without them.
func TestADownloadDoesNotStallWhenItsLinksFindTheirPathsWide(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(100, 1)), func(t *testing.T, n *Network) {
		const size = 10 << 20
		s, _ := n.newSession()
		conn := dial(t, s, n.Host(func(conn net.Conn) { _, _ = conn.Write(make([]byte, size)) }))
		began := time.Now()
		if _, err := io.CopyN(io.Discard, conn, size); err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("under a second's worth of the line took %v, and gave %v", time.Since(began), err)
		}
	})
}
