package circuittest

import (
	"testing"
	"time"

	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/lab/netem"
)

// A client gives up a leg whose answer waits in its entry's queues, and the answer to its next request would wait there too.
func TestALegsAnswerPassesOtherCircuitsData(t *testing.T) {
	t.Parallel()
	const circuits, cellsEach = 40, 20
	specs := Standard(100, 1)
	specs[2].Absent = true
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		middle, user := n.newPuppet(n.listen(n.Nodes[2].Listed.Addr), n.Nodes[2].identity), n.puppetTo(n.Nodes[0], nil)
		var legs []uint32
		middle.do(func() {
			middle.onCell = func(l *link.Link, c *cell.Cell) {
				if c.Kind == cell.Create {
					middle.link, legs = l, append(legs, c.Circuit)
				}
			}
		})
		var second []byte
		data, before := 0, -1
		user.do(func() {
			for id := uint32(1); id <= circuits; id++ {
				c := user.prepare(id, []*Node{n.Nodes[2], n.Nodes[2]}, n.Nodes[1], "example.org:80")
				user.send(cell.Extend, id, c.extends[0]...)
				second = c.extends[1]
			}
			clear(user.circuits)
			user.onCell = func(_ *link.Link, c *cell.Cell) {
				switch c.Kind {
				case cell.Created:
					before = data
				case cell.Data:
					data++
				}
			}
		})
		time.Sleep(time.Second)
		user.do(func() { user.send(cell.Extend, circuits, second...) })
		time.Sleep(time.Second)
		user.line.Set(netem.Settings{Mbit: 100, CutIn: true}) // so that a queue forms
		for range cellsEach {
			middle.do(func() {
				for _, leg := range legs[:circuits] {
					middle.send(cell.Data, leg, make([]byte, shortFrame+2*onion.LayerSize)...)
				}
			})
			time.Sleep(200 * time.Millisecond)
		}
		middle.do(func() {
			reply := []byte{}
			for !onion.IsReplySize(len(reply)) {
				reply = append(reply, 0)
			}
			middle.send(cell.Created, legs[circuits], reply...)
		})
		time.Sleep(200 * time.Millisecond)
		user.line.Set(netem.Settings{Mbit: 100})
		time.Sleep(10 * time.Second)
		user.do(func() {
			if t.Logf("the answer came after %d of %d cells", before, data); before < 0 || before > data/2 {
				t.Fail()
			}
		})
	})
}
