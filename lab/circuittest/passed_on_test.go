package circuittest

import (
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
)

// dialsAreQuick makes 40 users dial, of whom each must be through within a second.
func (n *Network) dialsAreQuick(t *testing.T) {
	var dialling sync.WaitGroup
	defer dialling.Wait()
	address := n.Host(echoStream)
	for range 40 {
		s, _ := n.newSession()
		conn, began := dial(t, s, address), time.Now()
		dialling.Go(func() {
			if err := conn.Established(t.Context()); err != nil || time.Since(began) > time.Second {
				t.Errorf("a dial took %v: %v", time.Since(began), err)
			}
		})
		time.Sleep(37*time.Millisecond + 131*time.Microsecond)
	}
}

// flood calls send twice a millisecond for four seconds, in the background.
func (p *puppet) flood(running *sync.WaitGroup, send func(id uint32)) {
	id := uint32(0)
	running.Go(func() {
		p.repeat(time.Millisecond, 4*time.Second, func() {
			send(id + 1)
			send(id + 2)
			id += 2
		})
	})
}

// The network has one entry and one middle, so every user shares the flooders' way.
func TestJunkThatAnEntryPassesOnShutsOutNoneOfItsOtherUsers(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(1000, 1)[:3])
	specs[0].Memory = 2 << 30 // so that only the middle's handshakes run short
	Simulate(t, specs, func(t *testing.T, n *Network) {
		var running sync.WaitGroup
		defer running.Wait()
		junk := onion.Extend{Again: true, Epoch: epoch, Middle: n.Nodes[2].Listed.ID, Create: make([]byte, onion.CreateSize)}
		for range 4 {
			p := n.puppetTo(n.Nodes[0], nil)
			p.flood(&running, func(id uint32) {
				rand.Read(junk.Create)
				p.send(cell.Extend, id, junk.Encode()...)
			})
		}
		time.Sleep(2 * time.Second)
		n.dialsAreQuick(t)
		if n.Nodes[2].Stats().Drops.Handshakes == 0 {
			t.Error("the junk stayed within the budget")
		}
	})
}

// withIdleMiddles has one middle that users draw, and three that only a flood takes.
func withIdleMiddles() []Spec {
	specs := Standard(1000, 1)
	for i := 3; i < 6; i++ {
		specs[i].Weightless = true
	}
	return specs
}

// junkForTheExit returns a sound Create, whose Join the exit cannot open.
func (n *Network) junkForTheExit(middle *Node) []byte {
	wrongKey := middle.Listed.OnionKey
	sealed := testkit.Must(onion.Start(n.Nodes[1].Listed.ID, wrongKey, onion.Request{Epoch: epoch}))
	create, _, err := sealed.Create(middle.Listed.ID, middle.Listed.OnionKey, onion.Terms{Epoch: epoch}, onion.Join{})
	return testkit.Must(create, err)
}

// A hostile entry sends sound Creates with junk for the exit, through the middle that all users need and through three more.
func TestJunkThatAMiddlePassesOnShutsOutNoOtherEntry(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(append(withIdleMiddles(), bystanderRelay)), func(t *testing.T, n *Network) {
		var running sync.WaitGroup
		defer running.Wait()
		for _, middle := range n.Nodes[2:6] {
			p := n.puppetTo(middle, n.Nodes[6].identity)
			create := n.junkForTheExit(middle)
			p.flood(&running, func(id uint32) {
				if id%5 < 2 { // within the middle's own budget
					p.send(cell.Create, id, create...)
				}
			})
		}
		time.Sleep(2500 * time.Millisecond)
		n.dialsAreQuick(t)
		if n.Nodes[1].Stats().Drops.Handshakes == 0 {
			t.Error("the junk stayed within the budget")
		}
	})
}

func TestOneClientCannotFillItsEntrysPartOfAMiddle(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(100, 1)[:3])
	specs[2].Memory = 16 << 20
	Simulate(t, specs, func(t *testing.T, n *Network) {
		p, id, address := n.puppetTo(n.Nodes[0], nil), uint32(0), n.Host(echoStream)
		p.repeat(5*time.Millisecond, 10*time.Second, func() {
			id++
			p.build(id, n.Nodes[2:3], n.Nodes[1], address)
		})
		if n.Nodes[2].Stats().Refusals.Overloaded == 0 {
			t.Error("the middle refused nothing")
		}
		n.dialsAreQuick(t)
	})
}

// Clients send the same junk through the entry that all users need.
func TestJunkThatTwoRelaysPassOnShutsOutNoOtherUser(t *testing.T) {
	t.Parallel()
	specs := withIdleMiddles()
	specs[0].Memory = 2 << 30
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		var running sync.WaitGroup
		defer running.Wait()
		for _, middle := range n.Nodes[2:6] {
			p := n.puppetTo(n.Nodes[0], nil)
			junk := onion.Extend{Epoch: epoch, Middle: middle.Listed.ID, Create: n.junkForTheExit(middle)}
			p.flood(&running, func(id uint32) {
				if id%5 < 2 {
					p.send(cell.Extend, id, junk.Encode()...)
				}
			})
		}
		time.Sleep(2500 * time.Millisecond)
		n.dialsAreQuick(t)
		if n.Nodes[1].Stats().Drops.Handshakes == 0 {
			t.Error("the junk stayed within the budget")
		}
	})
}
