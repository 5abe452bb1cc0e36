package circuittest

import (
	"io"
	"net"
	"testing"

	"lanternpost/internal/circuit/client"
)

func TestKilledExitResetsItsDestinations(t *testing.T) {
	t.Parallel()
	specs := Standard(20, 1)
	specs[1].Absent, specs[1].Memory = true, 256<<20
	n := Start(t, specs)
	ending := make(chan error, 1)
	address := n.Serve(func(c *net.TCPConn) {
		_, err := io.Copy(struct{ io.Writer }{c}, struct{ io.Reader }{c})
		ending <- err
	})
	s, _ := n.newSession()
	t.Run("while the exit lives", func(living *testing.T) { // its end kills the process
		startProcess(living, n.Nodes[1])
		var conn *client.Conn
		eventually(living, "a circuit is up", func() bool {
			conn = dial(t, s, address)
			return conn.Established(t.Context()) == nil
		})
		echo(living, conn, 500, nil)
	})
	if !t.Failed() && <-ending == nil {
		t.Error("a stream that was cut looked whole to the destination")
	}
}
