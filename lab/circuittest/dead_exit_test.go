package circuittest

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/transport/cell"
)

func TestAStreamComesBackWithItsOnlyExit(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{19 * time.Second, 22 * time.Second, 35 * time.Second, 3 * time.Minute} {
		Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
			s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
			s.send(t, time.Minute)
			n.Nodes[1].Cut()
			time.AfterFunc(away, n.Nodes[1].Restart)
			if !s.send(t, away+20*time.Second) {
				t.Errorf("the exit was away for %v, and the message is not saved 20 s later", away)
			}
			circuits := len(s.circuits())
			if longest := s.chat(t, time.Minute, time.Second, time.Minute, func() {}); longest > time.Second || len(s.circuits()) != circuits {
				t.Errorf("a later message took %v, and the stream %d more circuits", longest, len(s.circuits())-circuits)
			}
		})
	}
}

// Nothing reaches the exit, which goes on sending within its window until it forgets the circuit. Its last word is lost.
func TestDataFromAnExitThatHearsNothingDoesNotPutOffTheEnd(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[0].Absent = true
	Simulate(t, specs, func(t *testing.T, n *Network) {
		cutAt := time.Now().Add(10 * time.Second)
		n.playEntry(n.Nodes[0], func(_ *playedCircuit, _ *cell.Cell, forward bool) bool {
			return time.Since(cutAt) < 0 || !forward && time.Since(cutAt) < onion.Hold-30*time.Second
		})
		s, _ := n.newSession()
		conn := dial(t, s, n.Host(func(conn net.Conn) {
			for _, err := conn.Write(make([]byte, 1<<20)); err == nil; _, err = conn.Write([]byte("x")) {
				select {
				case <-time.After(220 * time.Second):
				case <-t.Context().Done():
					return
				}
			}
		}))
		_ = conn.SetDeadline(cutAt.Add(onion.Hold + 5*time.Second))
		time.AfterFunc(time.Until(cutAt), func() { _, _ = conn.Write([]byte("hello")) })
		if _, err := io.Copy(io.Discard, conn); !errors.Is(err, reason.PathLost) {
			t.Errorf("after %v: %v", time.Since(cutAt), err)
		}
	})
}
