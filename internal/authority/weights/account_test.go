package weights

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lanternpost/internal/testkit"
)

// prove has the votes report that a relay proved so much, whatever they estimate.
func prove(r *testRelay, kbit uint32, votes []Vote) {
	for _, vote := range votes {
		if i := slices.IndexFunc(vote.Reports, func(report Report) bool { return report.ID == r.ID }); i >= 0 {
			vote.Reports[i].ProvedKbit = kbit
		}
	}
}

// One vote of the three or four is a lie.
func TestNoHistoryIsGivenMoreThanItHasProved(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := newNetwork().crowd(30, 100)
		n.run(t, 1)
		r := n.add(1, false, rapid.Bool().Draw(t, "exit"))
		var proved, given uint64
		for _, kbit := range rapid.SliceOfN(rapid.SampledFrom([]uint32{1, 1, 1, 300, 1000, 50_000}), 1, 40).Draw(t, "proofs") {
			r.kbit, r.down = max(r.kbit, kbit), rapid.IntRange(0, 7).Draw(t, "down") == 0
			in := n.input()
			in.Votes = in.Votes[:rapid.IntRange(3, 4).Draw(t, "votes")]
			prove(r, kbit, in.Votes)
			prove(r, rapid.SampledFrom([]uint32{0, 1<<32 - 1}).Draw(t, "lie"), in.Votes[:1])
			if n.apply(t, in); r.down {
				continue
			}
			if proved, given = proved+uint64(kbit), given+uint64(n.weight(r)); 8*given > creditEighths*proved {
				t.Fatalf("it has proved %d, and had %d", proved, given)
			}
		}
	})
}

func TestARelayThatAnswersNoMoreDrillsStaysListedWithoutWeight(t *testing.T) {
	n := newNetwork().crowd(30, 100)
	n.run(t, 1)
	for _, r := range []*testRelay{n.add(100, true, false), n.add(100, false, true), n.add(1, false, false)} {
		r.down = true
	}
	for _, r := range n.relays[30:] {
		r.down = false
		if n.run(t, 1); n.weight(r) == 0 {
			t.Fatal("its one drill gave it no weight")
		}
		for range 24 {
			in := n.input()
			prove(r, 1, in.Votes)
			n.apply(t, in)
		}
		if s := n.state.Explain(r.ID); !s.Listed || s.Weight > 0 || s.HeldBy != HeldByAccount {
			t.Errorf("a day later it stands as %+v", s)
		}
		if n.run(t, 24); n.weight(r) < r.kbit/2 {
			t.Errorf("a day after it came back, it stands as %+v", n.state.Explain(r.ID))
		}
	}
}

func TestEpochsWithoutADrillCostNothing(t *testing.T) {
	n := newNetwork().crowd(30, 100)
	n.run(t, 2)
	before := n.weight(n.relays[2])
	for range 3 * mostDrills {
		in := n.input()
		for _, vote := range in.Votes {
			for i := range vote.Reports {
				vote.Reports[i].ProvedEpoch = 1
			}
		}
		n.apply(t, in)
	}
	if r := n.state.Lookup(n.relays[2].ID); n.weight(n.relays[2]) != before || r.Account.Balance > (openingDrills+1)*100_000 {
		t.Errorf("its weight was %d, and its record is %+v", before, r)
	}
}

// eventfulHistory has a newcomer, an entry that halves, a relay that fails its probes and one that leaves.
func eventfulHistory(t *testing.T, n *testNetwork) {
	for _, r := range n.crowd(30, 50).relays[:18] {
		n.params.Witnesses = append(n.params.Witnesses, r.ID)
	}
	n.run(t, 2)
	n.add(4, false, true)
	n.relays[0].kbit, n.relays[1].failed, n.relays[2].down = 25_000, 1000, true
	n.run(t, 3)
}

// The sixth release made the fixture from eventfulHistory.
func TestAStateOfVersion5IsSharedUntilAccountsOpen(t *testing.T) {
	stored, n := testkit.Must(os.ReadFile("testdata/state-v5")), newNetwork()
	n.params.BeforeAccounts = true
	if eventfulHistory(t, n); stored[0] != 5 || !bytes.Equal(testkit.Must(n.state.MarshalBinary()), stored) {
		t.Fatal("the earlier rules make another state than the sixth release did")
	}
	var read State
	if err := read.UnmarshalBinary(stored); err != nil || !slices.Equal(read.Records, n.state.Records) {
		t.Fatalf("it was read as %+v (%v)", read, err)
	}
	n.state, n.params.BeforeAccounts = read, false
	n.run(t, 1)
	for _, r := range n.relays[3:] {
		if before := read.Explain(r.ID).Weight; n.weight(r) < before/10*9 || n.state.Lookup(r.ID).Account.Since == 0 {
			t.Errorf("a weight of %d became %+v", before, n.state.Lookup(r.ID))
		}
	}
}

// A new entry has no clients yet, so it offers the same capacity as an entry and as a middle.
func TestAnAccountDoesNotLowerANewEntrysStart(t *testing.T) {
	start := func(beforeAccounts bool) uint32 {
		n := newNetwork().crowd(30, 100)
		n.params.BeforeAccounts = beforeAccounts
		n.run(t, 1)
		r := n.add(100, true, false)
		n.run(t, 1)
		return n.weight(r)
	}
	if with, without := start(false), start(true); with != without {
		t.Errorf("it starts at %d with an account, and at %d without", with, without)
	}
}
