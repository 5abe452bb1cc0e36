package circuittest

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

func TestAnExitThatLagsDoesNotCallANewDestinationForbidden(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		old, added := n.Host(echoStream), n.Host(func(net.Conn) { t.Error("the exit connected") })
		last := n.edited(2, time.Now().Add(5*time.Second-n.Directory.Current().Length), func(*consensus.Relay) {})
		last.Destinations = []string{old}
		n.handTo(n.Directory, last)
		s, tracker := n.ownSession(t, last, 0)
		kept := testkit.Must(s.Connect(t.Context(), old))
		testkit.Must(0, kept.Established(t.Context()))
		next := n.edited(1, last.Start.Add(last.Length), func(*consensus.Relay) {})
		next.Destinations = []string{old, added}
		time.Sleep(6 * time.Second)
		next.Epoch++
		n.handTo(tracker, next) // which no relay learns

		if err := dial(t, s, added).Established(t.Context()); !errors.Is(err, reason.ExitUnable) {
			t.Errorf("a new circuit got %v", err)
		}
		kept = nextConnection(t, s, kept, added)
		if _, err := kept.Read(make([]byte, 1)); !errors.Is(err, reason.ExitUnable) {
			t.Errorf("a circuit's next connection got %v", err)
		}
	})
}

func TestEarlyDataOutlivesAnExitThatFailsSlowly(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"closed before the failure": 300, "more than a restart keeps": 500_000} {
		t.Run(name, func(t *testing.T) {
			specs, _ := failingExits(1, 5*time.Second, exitsOwnFaults["resolver"])
			Simulate(t, specs, func(t *testing.T, n *Network) {
				s, _ := n.newSession()
				sent, arrived := randomBytes(size), make(chan []byte, 1)
				conn := dial(t, s, n.Host(func(c net.Conn) {
					got, _ := io.ReadAll(c)
					arrived <- got
				}))
				if _, err := conn.Write(sent); err != nil {
					t.Fatal(err)
				}
				_ = conn.Close()
				select {
				case got := <-arrived:
					if !bytes.Equal(got, sent) {
						t.Errorf("%d of %d bytes arrived", len(got), size)
					}
				case <-time.After(time.Minute):
					t.Error("nothing arrived")
				}
				eventually(t, "the circuit ends", func() bool { return conn.Err() != nil })
			})
		})
	}
}
