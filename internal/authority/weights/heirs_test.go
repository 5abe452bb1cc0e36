package weights

import (
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
)

// withHeirs returns a network with epochs of six hours, in which two of each three entries are witnesses.
func withHeirs(t *testing.T) *testNetwork {
	n := newNetwork().crowd(90, 50)
	n.params.EpochLength = 6 * time.Hour
	for i, r := range n.entries() {
		if i%3 > 0 {
			n.params.Witnesses = append(n.params.Witnesses, r.ID)
		}
	}
	n.run(t, 3)
	return n
}

// fullness is an entry's estimated share of the clients, over its share of the weight.
func (n *testNetwork) fullness(r *testRelay) float64 {
	return float64(n.state.Lookup(r.ID).EntryShare) / Whole / n.entryShare(r)
}

func TestOnlyWitnessesInheritAndTheEmptiestMost(t *testing.T) {
	n := withHeirs(t)
	old, stranger, witness := n.entries(), n.add(50, true, false), n.add(50, true, false)
	n.params.Witnesses = append(n.params.Witnesses, witness.ID)
	n.run(t, 12)
	old[0].down, old[1].down = true, true
	n.run(t, 4)
	if n.fullness(witness) > 0.1 {
		t.Errorf("an heir is %.2f full while the clients still wait", n.fullness(witness))
	}
	n.run(t, 3)
	if n.fullness(witness) < 0.5 || n.fullness(stranger) > 0.1 || n.fullness(old[2]) > 1.1 || n.fullness(old[3]) > 1.01 {
		t.Errorf("a new witness is %.2f full, a new stranger %.2f, an old witness %.2f and an old stranger %.2f",
			n.fullness(witness), n.fullness(stranger), n.fullness(old[2]), n.fullness(old[3]))
	}
	for _, line := range n.doc.Relays {
		if line.Room() > 0 && (!line.IsWitness() || line.Side != consensus.Entry) {
			t.Errorf("%+v is an heir", line)
		}
	}
}

func TestAShortOutageMovesNoClientsForGood(t *testing.T) {
	n := withHeirs(t)
	away := n.entries()[0]
	away.down = true
	n.run(t, 4)
	away.down = false
	n.run(t, 2)
	for _, r := range n.entries() {
		if full := n.fullness(r); full < 0.97 || full > 1.03 {
			t.Errorf("an entry is %.2f full", full)
		}
	}
}

func TestThereAreNoHeirsIfTheyWouldBeOverfilledOrTheRulesAreOlder(t *testing.T) {
	n := withHeirs(t)
	n.params.Witnesses = n.params.Witnesses[:2]
	if n.run(t, 1); n.doc.Pools().Heirs.Total() == 0 {
		t.Error("the two witnesses are no heirs")
	}
	for _, r := range n.entries()[20:] {
		r.down = true
	}
	if n.run(t, 1); n.doc.Pools().Heirs.Total() > 0 {
		t.Error("two witnesses are to inherit the clients of ten entries")
	}

	n = newNetwork().crowd(9, 50)
	n.params.BeforeAccounts, n.params.Witnesses = true, append(n.params.Witnesses, n.relays[0].ID)
	if n.run(t, 3); n.doc.Pools().Heirs.Total() > 0 {
		t.Error("the older rules name an heir")
	}
}
