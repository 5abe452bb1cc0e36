package circuittest

import (
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/testkit"
)

// chatInACrowd has a stream chat for over two terms, while a crowd keeps a relay full. It returns the longest wait.
func (n *Network) chatInACrowd(t *testing.T, full *Node) time.Duration {
	var circuits atomic.Int32
	app := n.libraryClient(func(string, *client.Conn) { circuits.Add(1) })
	defer app.Close()
	stream := testkit.Must(app.OpenStream(n.hostInbox(new(atomic.Bool)).String()))
	s, address := &source{library: stream}, n.Host(echoStream)
	s.send(t, time.Minute)
	newcomer := func() {
		crowd, _ := n.newSession()
		_, _ = crowd.Dial(t.Context(), address)
	}
	for full.Stats().Refusals.Overloaded == 0 {
		newcomer()
		time.Sleep(500 * time.Millisecond)
	}
	const gap = 2 * time.Second
	before := full.Stats().EntryCircuits
	var receipts, legsBefore atomic.Int32
	longest := s.chat(t, 25*time.Minute, gap, time.Minute, func() {
		count := receipts.Add(1)
		if count%5 == 0 {
			newcomer()
		}
		if count == int32(shortestTerm/2/gap) { // a middle still finds room for some after its first refusal
			legsBefore.Store(int32(full.Stats().MiddleLegs))
		}
	})
	if after := full.Stats().EntryCircuits; after > before+1 || circuits.Load() < 3 {
		t.Errorf("the relay was full with %d circuits and has %d, and the stream has had %d", before, after, circuits.Load())
	}
	if before, after := int(legsBefore.Load()), full.Stats().MiddleLegs; after < before || after > before+1 {
		t.Errorf("the relay was full with %d legs and has %d", before, after)
	}
	return longest
}

func TestAStreamKeepsItsPlaceAtAFullEntryFromTermToTerm(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(100, 1))
	specs[0].Memory = 4 << 20
	Simulate(t, specs, func(t *testing.T, n *Network) {
		if longest := n.chatInACrowd(t, n.Nodes[0]); longest > 2*time.Second {
			t.Errorf("a message took %v", longest)
		}
	})
}

func TestAStreamKeepsItsPlaceAmongFullMiddlesFromTermToTerm(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(100, 1))
	for i := range specs[2:] {
		specs[2+i].Memory = 2 << 20
	}
	Simulate(t, specs, func(t *testing.T, n *Network) {
		if longest := n.chatInACrowd(t, n.Nodes[2]); longest > 2*time.Second {
			t.Errorf("a message took %v", longest)
		}
	})
}
