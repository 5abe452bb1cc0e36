package authority

import (
	"testing"
	"time"

	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

func TestADescriptorThatWaitsForAVoteOutlivesARestart(t *testing.T) {
	n := startNetwork(t, 4)
	r, taker := n.relays[0], n.members[0]
	stopAll(n.members[1:]...) // so that no vote comes first
	r.descriptor.OnionKey = [32]byte{7}
	check(t, directory.Publish(testkit.Context(t), n.charter.Authorities()[:1], r.identity, r.descriptor, nil))
	taker.stop()
	n.start(n.members...)
	n.until("the new key", func(doc *consensus.Document) bool {
		return doc.Lookup(r.identity.ID()).OnionKey == r.descriptor.OnionKey
	})
}

// registeredRelay returns a registry that holds one agreed relay.
func registeredRelay() (*registry, ledger.Relay, map[keys.ID]ledger.Relay) {
	g, relay := newRegistry(time.Hour), ledger.Relay{Descriptor: directory.Descriptor{ID: keys.ID{1}, Revision: 1}, Signed: []byte{1}}
	agreed := map[keys.ID]ledger.Relay{relay.ID: relay}
	g.learn(agreed, time.Now())
	return g, relay, agreed
}

// Another authority may hold the change, and have missed that it was undone.
func TestADescriptorThatUndoesAChangeIsVoted(t *testing.T) {
	g, relay, agreed := registeredRelay()
	check(t, g.offer(relay, time.Now()))
	if voted := g.newerThan(agreed); len(voted) != 0 {
		t.Errorf("a repeat is voted: %v", voted)
	}
	relay.Revision, relay.Signed = 3, []byte{3}
	check(t, g.offer(relay, time.Now()))
	if voted := g.newerThan(agreed); len(voted) != 1 {
		t.Errorf("it votes %v", voted)
	}
}

func TestARepeatedDescriptorEndsTheWaitForAHandshake(t *testing.T) {
	g, relay, _ := registeredRelay()
	now := time.Now().Add(time.Hour)
	g.checked(relay.Candidate(), unanswered, time.Now())
	g.checked(relay.Candidate(), unanswered, now)
	check(t, g.offer(relay, now))
	if due, _ := g.due(now, 1); len(due) != 1 || len(g.reachable()) != 0 {
		t.Errorf("%d are due, and %d reachable", len(due), len(g.reachable()))
	}
}

func TestRepeatsKeepARevisionThatWasRaised(t *testing.T) {
	n := newNetwork(t, 1)
	n.start(n.members...)
	r := n.relays[0]
	r.descriptor.Revision = 100
	n.publish(r)
	r.descriptor.Revision, r.descriptor.OnionKey = 50, [32]byte{7} // its clock has gone back
	for range 3 {
		n.publish(r)
	}
	if held, _ := n.members[0].running.Load().registry.lookup(r.identity.ID()); held.Revision != 101 || held.OnionKey != r.descriptor.OnionKey {
		t.Errorf("it holds %+v", held.Descriptor)
	}
}
