package message

import (
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

// trickling sends a kilobyte in every ten seconds.
type trickling struct{ net.Conn }

func (c trickling) Write(p []byte) (written int, _ error) {
	for cell := range slices.Chunk(p, 1000) {
		time.Sleep(10 * time.Second)
		n, err := c.Conn.Write(cell)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func TestEarlyDataMayTakeMinutesIfItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		identity := keys.Generate()
		server, prekey := newServer(t, identity)
		source, inbox, closeBoth := sockets()
		defer closeBoth()
		go func() {
			conn := testkit.Must(startEarly(trickling{source}, identity.ID(), prekey, nil))
			for range 10 {
				if _, err := conn.Write(make([]byte, 1500)); err != nil {
					return
				}
			}
		}()
		conn := testkit.Must(server.Accept(inbox))
		defer conn.Close()
		if n, err := io.ReadFull(conn, make([]byte, 15_000)); err != nil {
			t.Errorf("after %d bytes: %v", n, err)
		}
	})
}
