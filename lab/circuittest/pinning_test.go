package circuittest

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
)

// hangingUp ends a connection to the inbox as soon as it has passed on an answer while armed.
type hangingUp struct {
	net.Conn
	armed *atomic.Bool
}

func (c hangingUp) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if c.armed.CompareAndSwap(true, false) {
		c.Close()
	}
	return n, err
}

// A successor keeps its predecessor's term. An exit or an inbox that ends each circuit right after a
// receipt, before the next term's circuit is ready, must not so keep the stream on one exit for good.
func TestHangingUpAfterEachReceiptPinsNoStreamToItsExit(t *testing.T) {
	t.Parallel()
	specs := withManyEntries()
	specs[0].Absent, specs[0].Mbit = false, 20
	Simulate(t, specs, func(t *testing.T, n *Network) {
		var armed atomic.Bool
		s := n.newSource(t, n.hostInboxBehind(func(conn net.Conn) net.Conn { return hangingUp{conn, &armed} }))
		defer settle(s)
		const messages = 16
		carriers := map[keys.ID]bool{}
		for range messages {
			time.Sleep(13 * time.Minute) // which is longer than any term
			armed.Store(true)
			if !s.send(t, time.Minute) {
				t.Fatal("a message was not saved")
			}
			carriers[*s.lastExit.Load()] = true
		}
		// Sixteen fair draws from twenty show fewer than four exits once in ten billion runs.
		if len(carriers) < 4 {
			t.Errorf("%d messages, each in a term of its own, went through only %d of 20 exits", messages, len(carriers))
		}
	})
}
