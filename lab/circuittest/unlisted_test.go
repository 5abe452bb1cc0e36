package circuittest

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// unlist passes some epochs without some relays. After three, no consensus that a tracker holds has them.
func (n *Network) unlist(epochs int, nodes []*Node, others ...*directory.Tracker) {
	for range epochs {
		doc := n.edited(2, time.Now(), func(*consensus.Relay) {})
		doc.Relays = slices.DeleteFunc(doc.Relays, func(r consensus.Relay) bool {
			return slices.ContainsFunc(nodes, func(node *Node) bool { return node.Listed.ID == r.ID })
		})
		for _, tracker := range append(others, n.Directory) {
			n.handTo(tracker, doc)
			tracker.Refresh()
		}
		time.Sleep(10 * time.Second)
	}
}

func TestACircuitOutlivesItsExitsListing(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		conn := n.dialHosted(t)
		n.unlist(3, n.Nodes[1:2])
		time.Sleep(directory.LeaverMemory)
		_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
		n.Nodes[0].Restart()
		echo(t, conn, 3000, nil)
	})
}

// The middles start again with only their state folders, twice.
func TestACircuitToAnUnlistedExitOutlivesItsMiddlesRestarts(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		conn, shared := n.dialHosted(t), n.Directory
		config := directory.TrackerConfig{
			Authorities: shared.Authorities(), StateDir: t.TempDir(),
			Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported },
		}
		tracker := testkit.Must(directory.NewTracker(config))
		n.handTo(tracker, shared.Current())
		for range 2 {
			ctx, stop := context.WithCancel(t.Context())
			go func(running *directory.Tracker) { _ = running.Run(ctx) }(tracker)
			time.Sleep(time.Second)
			n.unlist(3, n.Nodes[1:2], tracker)
			stop()
			tracker = testkit.Must(directory.NewTracker(config))
			n.Directory = tracker
			for _, middle := range n.Nodes[2:] {
				middle.Restart()
			}
			n.Directory = shared
			_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
			echo(t, conn, 3000, nil)
		}
	})
}

// The authorities vote during the silence, and will list the relays again only in the next epoch.
func TestACircuitOutlivesASilenceThatUnlistsItsRelays(t *testing.T) { outliveUnlisting(t, 1) }

func TestACircuitOutlivesASilenceOfManyShortEpochs(t *testing.T) { outliveUnlisting(t, 3) }

func outliveUnlisting(t *testing.T, epochs int) {
	t.Helper()
	t.Parallel()
	for name, silent := range map[string]func(*Network) []*Node{
		"the entry":    func(n *Network) []*Node { return n.Nodes[:1] },
		"the exit":     func(n *Network) []*Node { return n.Nodes[1:2] },
		"every middle": func(n *Network) []*Node { return n.Nodes[2:] },
	} {
		t.Run(name, func(t *testing.T) {
			Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
				const length = 270 * time.Second
				conn := n.dialHosted(t)
				_ = conn.SetDeadline(time.Time{})
				time.Sleep(2 * time.Second) // or the exit's TCP would be resending, at gaps of up to two minutes
				for _, node := range silent(n) {
					node.Cut()
					time.AfterFunc(length, node.Heal)
				}
				began := time.Now()
				n.unlist(epochs, silent(n))
				echo(t, conn, 300, nil)
				if late := time.Since(began) - length; late > 30*time.Second {
					t.Errorf("the answer came %v after the silence", late)
				}
			})
		})
	}
}
