package circuittest

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/circuit/split"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
)

// More users wait than the relay has memory for their links or their refusals. Each stays for a while once it is served.
func TestUsersWhoWaitForRoomDoNotHoldIt(t *testing.T) {
	t.Parallel()
	const users = 150
	for name, small := range map[string]int{"at an entry": 0, "at an exit": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			specs := spread(Standard(100, 1))
			specs[small].Memory = 2 << 20
			Simulate(t, specs, func(t *testing.T, n *Network) {
				address, began := n.Host(echoStream), time.Now()
				var served atomic.Int32
				var crowd sync.WaitGroup
				for range users {
					s, _ := n.newSession()
					crowd.Go(func() {
						for ; time.Since(began) < 5*time.Minute; time.Sleep(time.Second) {
							conn := testkit.Must(s.Dial(t.Context(), address))
							if conn.Established(t.Context()) == nil {
								served.Add(1)
								time.Sleep(10 * time.Second)
								conn.Abort()
								return
							}
							conn.Abort()
						}
					})
					time.Sleep(20 * time.Millisecond)
				}
				crowd.Wait()
				stats := n.Nodes[small].Stats()
				if served.Load() < users || stats.Refusals.Overloaded == 0 || stats.Links > 90 {
					t.Errorf("%d users of %d were served, after %d refusals, and %d links are left", served.Load(), users, stats.Refusals.Overloaded, stats.Links)
				}
			})
		})
	}
}

// A client takes the exit's refusal as proof that it may send the same data again.
func TestARefusedBuildNeverBringsItsDataLater(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[1].Sockets = 1
	Simulate(t, specs, func(t *testing.T, n *Network) {
		occupant := n.dialHosted(t)
		address := n.Host(func(c net.Conn) {
			if text, _ := io.ReadAll(c); len(text) > 0 {
				t.Errorf("the destination got %q", text)
			}
		})
		p := n.puppetTo(n.Nodes[0], nil)
		var c *puppetCircuit
		var early []byte
		send := func(id uint32, slot int) {
			p.do(func() {
				p.send(cell.Extend, id, c.extends[slot]...)
				p.send(cell.Data, id, early...)
			})
			time.Sleep(time.Second)
		}
		p.do(func() {
			c = p.prepare(1, n.Nodes[2:], n.Nodes[1], address)
			sealed := c.seal(append([]byte{flagData | flagLast, 0, 0, 0, 0}, segment(0, []byte("pay"))...))
			early = append(everyLeg[:split.RouteSize:split.RouteSize], sealed.Body()...)
		})
		send(1, 0)
		p.do(func() {
			if c.refusal != reason.Overloaded {
				t.Errorf("the exit said %v", c.refusal)
			}
		})
		occupant.Abort()
		time.Sleep(time.Minute)
		send(2, 1)
	})
}

func TestAFullEntryStillHandsOnTheConsensus(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(100, 1))
	specs[0].Memory = 4 << 20
	Simulate(t, specs, func(t *testing.T, n *Network) {
		address := n.Host(echoStream)
		newUser := func() *client.User {
			socket, _ := n.Socket(100)
			return testkit.Must(n.Client(socket).NewUser(""))
		}
		holder := newUser()
		echo(t, dial(t, holder.NewSession(), address), 10, nil)
		for n.Nodes[0].Stats().Refusals.Overloaded == 0 {
			crowd, _ := n.newSession()
			testkit.Must(crowd.Dial(t.Context(), address))
			time.Sleep(500 * time.Millisecond)
		}
		if len(fetchConsensus(t, newUser())) == 0 {
			t.Error("a newcomer got no consensus")
		}
		for range 10 { // these ask for news, and so keep their places
			conn := testkit.Must(newUser().DialMirror(t.Context()))
			testkit.Must(conn.Write(be.AppendUint32(be.AppendUint64([]byte{1}, epoch), 10_000)))
		}
		time.Sleep(time.Second)
		if len(fetchConsensus(t, holder)) == 0 {
			t.Error("a client with a circuit got no consensus")
		}
	})
}
