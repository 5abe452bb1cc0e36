package circuittest

import (
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/lab/testkit"
)

// edited returns the consensus in force, some epochs away and with its relays changed.
func (n *Network) edited(epochs int, start time.Time, edit func(*consensus.Relay)) *consensus.Document {
	old := n.Directory.Current()
	doc := &consensus.Document{
		Epoch: uint64(int(old.Epoch) + epochs), Start: start.Truncate(time.Second), Length: old.Length,
		Destinations: old.Destinations, Relays: slices.Clone(old.Relays),
	}
	for i := range doc.Relays {
		edit(&doc.Relays[i])
	}
	doc.TierShares = consensus.TierSharesOf(doc.Relays)
	return doc
}

func (n *Network) signers() []consensus.Authority {
	return []consensus.Authority{{ID: n.Authority.ID(), Address: loopback.String()}}
}

// handTo signs doc, and puts it in force at a tracker.
func (n *Network) handTo(tracker *directory.Tracker, doc *consensus.Document) {
	header := doc.Header()
	signed := testkit.Must(consensus.Assemble(header, n.signers(), map[keys.ID][]byte{n.Authority.ID(): header.Sign(n.Authority)}))
	if err := tracker.Offer(directory.Signed{Header: signed, Document: doc}); err != nil {
		n.t.Fatal(err)
	}
}

func TestMiddleThatBecomesAnEntryBuildsOverItsOldLinks(t *testing.T) {
	t.Parallel()
	specs := []Spec{{Side: consensus.Entry, Mbit: 20}, {Mbit: 20}, {Side: consensus.Exit, Mbit: 20}, {Side: consensus.Exit, Mbit: 20}, {Mbit: 20}}
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		address := n.Host(echoStream)
		build := func(entry, middle, exit int) error {
			socket, _ := n.Socket(100)
			p := path.Path{Entry: n.Nodes[entry].Listed, Exit: n.Nodes[exit].Listed, Legs: []path.Leg{{Middle: n.Nodes[middle].Listed, Share: 1000}}}
			conn := testkit.Must(testkit.Must(n.Client(socket).NewUser("")).DialPath(t.Context(), p, address))
			defer conn.Close()
			return conn.Established(t.Context())
		}
		if err := build(0, 1, 2); err != nil {
			t.Fatal(err)
		}
		n.handTo(n.Directory, n.edited(2, time.Now(), func(r *consensus.Relay) {
			if r.ID == n.Nodes[1].Listed.ID {
				r.Side, r.EndWeight = consensus.Entry, 5000
			}
		}))
		if err := build(1, 2, 3); err != nil {
			t.Errorf("the new entry cannot build: %v", err)
		}
	})
}
