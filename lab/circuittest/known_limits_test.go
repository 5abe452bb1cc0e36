//go:build knownbugs

package circuittest

import (
	"crypto/rand"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// An exit writes a tag into a bulk cell, and an entry looks for it behind an honest middle.
func TestKnownBugEndsCanSignal(t *testing.T) {
	t.Parallel()
	specs := Standard(20, 1)
	specs[0].Absent, specs[1].Absent = true, true
	Simulate(t, specs, func(t *testing.T, n *Network) {
		const tag = cell.Highest - 1
		exit := n.newPuppet(n.listen(n.Nodes[1].Listed.Addr), n.Nodes[1].identity)
		exit.do(func() {
			exit.onCell = func(l *link.Link, c *cell.Cell) {
				if c.Kind == cell.Data {
					tagged := exit.Cells.New(cell.Data, c.Circuit).Append(c.Body()...)
					tagged.Bulk, tagged.Precedence = true, tag
					l.SendBulk(new(link.Queue), tagged)
				}
			}
		})
		var read atomic.Bool
		n.playEntry(n.Nodes[0], func(_ *playedCircuit, c *cell.Cell, forward bool) bool {
			read.CompareAndSwap(false, !forward && c.Precedence == tag)
			return true
		})
		if n.newSource(t, n.hostInbox(new(atomic.Bool))).send(t, 2*time.Second); read.Load() {
			t.Error("the entry has read the exit's tag")
		}
	})
}

// Once a relay has stalled a circuit, the user's network sees both of the user's entries, and the pair names the user.
func TestKnownBugNetworksRecogniseUsers(t *testing.T) {
	t.Parallel()
	Simulate(t, withManyEntries(), func(t *testing.T, n *Network) {
		n.playEntry(n.Nodes[0], func(*playedCircuit, *cell.Cell, bool) bool { return false })
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		if !s.send(t, time.Minute) {
			t.Fatal("the message had no receipt")
		}
		if n.Node(entriesIn(s.file)[1]).Stats().BytesIn > 0 {
			t.Error("the user has shown its second entry")
		}
	})
}

// Each run that an entry stalls until its user gives up is a new draw of the exit.
func TestKnownBugSteeringRemains(t *testing.T) {
	t.Parallel()
	Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
		n.playEntry(n.Nodes[0], func(*playedCircuit, *cell.Cell, bool) bool { return false })
		s, stalled := n.newSource(t, n.hostInbox(new(atomic.Bool))), 0
		for range 27 {
			if !s.send(t, 1700*time.Millisecond) {
				stalled++
			}
			s.stop()
			time.Sleep(time.Minute)
			s.start(t)
		}
		if stalled > 0 {
			t.Errorf("one entry brought about %d new draws in 27 runs", stalled)
		}
	})
}

// One sender opens many links, each of which counts as a peer, and keeps each within a peer's budget.
func TestKnownBugFloods(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(1000, 1)[:3])
	specs[0].Memory = 2 << 30
	Simulate(t, specs, func(t *testing.T, n *Network) {
		var running sync.WaitGroup
		defer running.Wait()
		junk := onion.Extend{Again: true, Epoch: epoch, Middle: n.Nodes[2].Listed.ID, Create: make([]byte, onion.CreateSize)}
		for range 600 {
			p, id := n.puppetTo(n.Nodes[0], nil), uint32(0)
			running.Go(func() {
				p.repeat(100*time.Millisecond, 12*time.Second, func() {
					id++
					rand.Read(junk.Create)
					p.send(cell.Extend, id, junk.Encode()...)
				})
			})
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		n.dialsAreQuick(t)
	})
}
