//go:build knownbugs

package circuittest

import (
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// An exit asks a middle to vouch, and floods it through one of two entries. The mark on a user's leg then says which that user has.
func TestKnownBugExitConfirmsEntry(t *testing.T) {
	t.Parallel()
	specs := append(Standard(1000, 1)[:3], bystanderRelay, bystanderRelay)
	specs[1].Absent = true
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		const partSpent, vouchedFlag = 1, 0x80
		middle, exit, marked := n.Nodes[2], n.newPuppet(n.listen(n.Nodes[1].Listed.Addr), n.Nodes[1].identity), []bool{}
		flood := n.junkForTheExit(middle)
		var floodTag *onion.Tag
		exit.do(func() {
			exit.onCell = func(l *link.Link, c *cell.Cell) {
				if c.Kind != cell.Join {
					return
				}
				mark := c.Body()[0]&vouchedFlag != 0
				c.Body()[0] &^= vouchedFlag
				if join := testkit.Must(onion.ParseJoin(c.Body())); floodTag == nil {
					floodTag = new(join.Tag())
				} else if join.Tag() != *floodTag {
					marked = append(marked, mark)
				}
				l.Send(exit.Cells.New(cell.Destroy, c.Circuit).Append(byte(reason.Closed), partSpent))
			}
		})
		guessed, other := n.puppetTo(middle, n.Nodes[3].identity), n.puppetTo(middle, n.Nodes[4].identity)
		var running sync.WaitGroup
		guessed.flood(&running, func(id uint32) {
			if id%5 < 2 {
				guessed.send(cell.Create, id, flood...)
			}
		})
		for _, entry := range []*puppet{guessed, other} {
			time.Sleep(1500 * time.Millisecond)
			entry.do(func() { entry.send(cell.Create, 1<<30, n.junkForTheExit(middle)...) })
		}
		running.Wait()
		exit.do(func() {
			if len(marked) != 2 || marked[0] != marked[1] {
				t.Errorf("the legs through the guessed entry and through the other are marked %v", marked)
			}
		})
	})
}

// The exit is nearly full before any vanishes, so it has no places to lend and nobody to refuse.
func TestKnownBugVanishedClients(t *testing.T) {
	t.Parallel()
	Simulate(t, smallExit(), func(t *testing.T, n *Network) {
		address, clients := n.hostEndless(), make([]downloader, 500)
		for i := range clients {
			clients[i] = n.newDownloader(t, address)
			testkit.Must(0, clients[i].Established(t.Context()))
		}
		for _, d := range clients[:200] {
			testkit.Must(0, d.vanish())
		}
		if clients[200].timeMegabyte(t, n) > 5*time.Second {
			t.Error("an open circuit is slow")
		}
	})
}
