//go:build knownbugs

package circuittest

import (
	"sync/atomic"
	"testing"
	"time"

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
