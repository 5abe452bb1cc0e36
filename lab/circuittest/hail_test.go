package circuittest

import (
	"context"
	"testing"
	"time"

	"lanternpost/internal/authority/probe"
	"lanternpost/internal/directory/consensus"
)

func TestOnlyARelayThatRunsAnswersAHail(t *testing.T) {
	t.Parallel()
	specs := []Spec{{Side: consensus.Entry, Mbit: 20}, {Side: consensus.Entry, Mbit: 20}, {Mbit: 20}, {Side: consensus.Exit, Mbit: 20}}
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		socket, _ := n.Socket(100)
		authority := n.Client(socket)
		hail := func(relay consensus.Relay) error {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			return probe.Hail(ctx, authority, n.Nodes[0].Listed, relay)
		}
		for _, node := range n.Nodes[1:] {
			if err := hail(node.Listed); err != nil {
				t.Errorf("a running %v: %v", node.Listed.Side, err)
			}
			if node.Cut(); hail(node.Listed) == nil {
				t.Errorf("a dead %v answered", node.Listed.Side)
			}
		}
	})
}
