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

// unlistExit passes so many epochs without the first exit that no tracker knows it.
func (n *Network) unlistExit(others ...*directory.Tracker) {
	for range 3 {
		doc := n.edited(2, time.Now(), func(*consensus.Relay) {})
		doc.Relays = slices.DeleteFunc(doc.Relays, func(r consensus.Relay) bool { return r.ID == n.Nodes[1].Listed.ID })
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
		n.unlistExit()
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
			n.unlistExit(tracker)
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
