//go:build knownbugs

package circuittest

import (
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/consensus"
)

func TestKnownBugAFullExitKeepsAStream(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[1].Sockets = 1
	Simulate(t, specs, func(t *testing.T, n *Network) {
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		if s.chat(t, 25*time.Minute, 10*time.Second, time.Minute, func() {}); s.keptFirstCircuit() {
			t.Error("one path has served for 25 minutes")
		}
	})
}

// The replacements of crashed middles are no witnesses of the exit's death.
func TestKnownBugSlowFailoverOfAnIdleStream(t *testing.T) {
	t.Parallel()
	Simulate(t, withSpares(), func(t *testing.T, n *Network) {
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		s.send(t, time.Minute)
		first := s.circuits()[0].Path()
		for _, leg := range first.Legs[:3] {
			n.Node(leg.Middle.ID).Cut()
			s.chat(t, 30*time.Second, time.Second, time.Minute, func() {})
		}
		time.Sleep(5 * time.Second)
		n.Node(first.Exit.ID).Cut()
		died := time.Now()
		for time.Since(died) < 5*time.Minute && (s.exitsShown() < 2 || !s.connected()) {
			time.Sleep(time.Second)
		}
		if took := time.Since(died); took > client.DefaultKeepAlive+5*time.Second {
			t.Errorf("the stream took %v to get over its exit's death", took)
		}
	})
}

func TestKnownBugOnlyDestinationIsKnown(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		doc := n.edited(2, time.Now(), func(*consensus.Relay) {})
		doc.Destinations = []string{n.Host(echoStream)}
		n.handTo(n.Directory, doc)
		socket, _ := n.Socket(100)
		if dial(t, n.Session(n.Client(socket)), doc.Destinations[0]).Established(t.Context()) == nil {
			t.Errorf("the entry has seen %v, and its consensus allows only %v", socket.LocalAddr(), n.Directory.Current().Destinations)
		}
	})
}
