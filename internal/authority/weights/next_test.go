package weights

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	_ "lanternpost/internal/testkit/seeded"
)

// Next checks the growth limit itself, so the property is that it always finds
// a document, and the same one.
func TestAnyHistoryHasASuccessor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) { playHistory(t, rapid.Uint64().Draw(t, "seed")) })
}

func TestHistoriesSettle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) { checkSettles(t, playHistory(t, rapid.Uint64().Draw(t, "seed"))) })
}

func TestAMiddleDoesNotShuttleBetweenTiers(t *testing.T) {
	for _, seed := range []uint64{1540, 2134, 7726, 13577, 20337, 22423} {
		checkSettles(t, playHistory(t, seed))
	}
}

func TestARelayOnItsWayOutDoesNotBlockArrivals(t *testing.T) {
	for _, seed := range []uint64{13955339615157042467, 276137323972799349, 4876881318782509227} {
		checkSettles(t, playHistory(t, seed))
	}
}

func playHistory(t rapid.TB, seed uint64) *testNetwork {
	rng := rand.New(rand.NewPCG(seed, 0))
	n := newNetwork()
	n.params.SubnetRule = true
	n.params.EpochLength = [...]time.Duration{2 * time.Second, time.Hour, 24 * time.Hour}[seed%3]
	capacity := func() float64 { return math.Pow(1000, rng.Float64()) }
	for range 25 {
		for range rng.IntN(1 + 30>>n.state.Epoch + 1) {
			n.add(capacity(), rng.IntN(2) == 0, rng.IntN(2) == 0).Family = keys.ID{byte(rng.IntN(3))}
		}
		for _, r := range n.relays {
			switch rng.IntN(25) {
			case 0, 1:
				r.kbit = uint32(1000 * capacity())
			case 2, 3:
				r.down = !r.down
			case 4:
				r.WillEnter, r.WillExit = r.WillExit, r.WillEnter
			case 5:
				r.failed = 1000 - r.failed
			}
		}
		var held []consensus.Relay
		if n.doc != nil {
			held = n.doc.Relays
		}
		twin, in := *n, n.input()
		before, _ := n.state.MarshalBinary()
		n.apply(t, in)
		if err := twin.state.UnmarshalBinary(before); err != nil {
			t.Fatal(err)
		}
		slices.Reverse(in.Candidates)
		slices.Reverse(in.Votes)
		twin.apply(t, in)
		if twin.doc.Hash() != n.doc.Hash() || !slices.Equal(twin.state.Records, n.state.Records) {
			t.Fatal("a restored state and another order gave another result")
		}
		checkShares(t, held, n.doc)
		for _, old := range held {
			if line := n.doc.Lookup(old.ID); line != nil && old.Weight(consensus.Entry) > 0 && line.Side == consensus.Entry && line.EndWeight == 0 {
				t.Fatalf("an entry lost its clients: %+v", line)
			}
		}
		if decoded, err := consensus.Decode(n.doc.Encode()); err != nil || !reflect.DeepEqual(decoded.Relays, n.doc.Relays) {
			t.Fatalf("the document does not survive encoding: %v", err)
		}
	}
	return n
}

// checkShares works out every relay's share of each position, apart from the code that limits it.
func checkShares(t rapid.TB, parent []consensus.Relay, child *consensus.Document) {
	for _, position := range []consensus.Side{consensus.Entry, consensus.MiddleOnly, consensus.Exit} {
		var before, remaining, after float64
		for _, r := range parent {
			before += float64(r.Weight(position))
			if now := child.Lookup(r.ID); now != nil && (position == consensus.MiddleOnly || now.Side == position) {
				remaining += float64(r.Weight(position))
			}
		}
		for _, r := range child.Relays {
			after += float64(r.Weight(position))
		}
		for _, r := range parent {
			if now := child.Lookup(r.ID); now != nil && r.Weight(position) > 0 {
				old, share := float64(r.Weight(position))/before, float64(now.Weight(position))/after
				if share > old*max(1.25, before/remaining)+1e-9 {
					t.Fatalf("a share of the %v position rose from %.3f to %.3f", position, old, share)
				}
			}
		}
	}
}

func TestALargeExitThatFallsAwayHandsOverItsShareSlowly(t *testing.T) {
	n := newNetwork()
	n.add(1000, true, false)
	n.add(1000, false, false)
	n.add(40, false, true)
	n.add(10, false, true)
	large := n.add(400, false, true)
	n.run(t, 1)
	large.kbit = 300
	for range 30 {
		parent := n.doc
		n.run(t, 1)
		checkShares(t, parent.Relays, n.doc)
	}
	if line := n.doc.Lookup(large.ID); line.EndWeight > 300 {
		t.Errorf("it is still %+v", line)
	}
}

func checkSettles(t rapid.TB, n *testNetwork) {
	for _, r := range n.relays {
		r.failed = 0
	}
	n.params.EpochLength = time.Hour
	n.run(t, debt+120)
	for _, r := range n.relays {
		if s := n.state.Explain(r.ID); !r.down && (!s.Listed || s.HeldBy == HeldByService || !near(s.Weight, s.FullWeight, 30)) {
			t.Fatalf("a relay of %d kbit/s is stuck at %+v", r.kbit, s)
		}
	}
}

func TestNextLeavesItsArgumentsAlone(t *testing.T) {
	n := newNetwork().crowd(30, 50)
	n.run(t, 2)
	state, parent := n.state, n.doc
	before, _ := state.MarshalBinary()
	encoded := parent.Encode()
	n.relays[0].down, n.relays[1].kbit = true, 1000
	n.run(t, 2)
	if after, _ := state.MarshalBinary(); !bytes.Equal(before, after) || !bytes.Equal(encoded, parent.Encode()) {
		t.Error("the old state or document changed")
	}
}

func TestLiarsStayWithinTheHonestRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		faulty := rapid.IntRange(0, 3).Draw(t, "f")
		honest := rapid.SliceOfN(rapid.Uint32(), faulty+1, 2*faulty+1).Draw(t, "honest")
		values := append(rapid.SliceOfN(rapid.Uint32(), 0, faulty).Draw(t, "lies"), honest...)
		got, ok := Combine(values, faulty)
		if ok != (len(values) > 2*faulty) || ok && (got < slices.Min(honest) || got > slices.Max(honest)) {
			t.Fatalf("got %d, %v", got, ok)
		}
	})
}

// Each honest authority finds one link's worth among three identities, and the fourth vouches for all.
func TestIdentitiesGainLittleBySharingOutTheAuthorities(t *testing.T) {
	n := newNetwork().crowd(60, 50)
	n.run(t, 1)
	for range 10 {
		in := n.input()
		for identity := range 3 {
			in.Votes[0].Reports[identity].CapacityKbit = math.MaxUint32
			in.Votes[1+identity].Reports[identity].CapacityKbit = 1
		}
		n.apply(t, in)
	}
	var total uint32
	for _, r := range n.relays[:3] {
		total += n.doc.Lookup(r.ID).CapacityKbit
	}
	if total > 120_000 {
		t.Errorf("a link of 100,000 kbit/s counts for %d", total)
	}
}

func TestALoneLiarCutsNobody(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := newNetwork().crowd(12, 50)
		n.run(t, 1)
		in := n.input()
		for i, liar := 0, in.Votes[rapid.IntRange(0, 3).Draw(t, "liar")]; i < len(liar.Reports); i++ {
			liar.Reports[i].CapacityKbit = rapid.Uint32Range(0, 100_000).Draw(t, "lie")
		}
		n.apply(t, in)
		for _, r := range n.doc.Relays {
			if r.CapacityKbit != 50_000 {
				t.Fatalf("got %+v", r)
			}
		}
	})
}

func TestAnAuthorityThatHasMeasuredNothingShieldsNoLiar(t *testing.T) {
	n := newNetwork().crowd(12, 50)
	for range 3 {
		in := n.input()
		for i := range n.relays {
			in.Votes[0].Reports[i].CapacityKbit, in.Votes[1].Reports[i].CapacityKbit = 0, 1
		}
		n.apply(t, in)
		if got := n.doc.Relays[0].CapacityKbit; got != 50_000 {
			t.Fatalf("epoch %d has a capacity of %d", n.doc.Epoch, got)
		}
	}
}

func TestAnAuthorityThatHasYetToMeasureARelayDoesNotCutIt(t *testing.T) {
	n := newNetwork().crowd(12, 50)
	for range 3 {
		in := n.input()
		in.Votes[0].Reports[0].CapacityKbit, in.Votes[1].Reports = 0, in.Votes[1].Reports[:1]
		n.apply(t, in)
		if got := n.doc.Relays[0].CapacityKbit; got != 50_000 {
			t.Fatalf("epoch %d has a capacity of %d", n.doc.Epoch, got)
		}
	}
}

func TestOneAuthorityCanNeitherListNorDelist(t *testing.T) {
	n := newNetwork().crowd(6, 50)
	n.run(t, 1)
	ghost := n.add(1000, true, true)
	in := n.input()
	for i := range in.Votes {
		in.Votes[i].Reports = in.Votes[i].Reports[:6]
	}
	in.Votes[0].Reports = slices.Repeat([]Report{{ID: ghost.ID, CapacityKbit: 1e6}}, 4)
	in.Votes = in.Votes[:3]
	if n.apply(t, in); len(n.doc.Relays) != 6 || n.doc.Lookup(ghost.ID) != nil {
		t.Errorf("listed %d relays", len(n.doc.Relays))
	}
	in.Votes[1].Authority = in.Votes[0].Authority
	if _, _, err := Next(n.params, n.state, n.doc, in); err == nil {
		t.Error("one authority voted twice")
	}
}

func TestAClaimCanOnlyLowerAWeight(t *testing.T) {
	n := newNetwork().crowd(9, 50)
	modest, boaster := n.relays[2], n.relays[5]
	modest.Bandwidth, boaster.Bandwidth = 10e6, math.MaxInt64
	n.run(t, 3)
	if s := n.state.Explain(modest.ID); !near(s.Weight, 10_000, 5) || s.HeldBy != HeldByClaim || n.weight(boaster) != n.weight(n.relays[8]) {
		t.Errorf("the modest relay is %+v, and the boaster has %d", s, n.weight(boaster))
	}
}

func TestANewcomerRampsAsExplained(t *testing.T) {
	n := newNetwork().crowd(900, 100)
	n.run(t, 1)
	r := n.add(1000, false, false)
	n.run(t, 1)
	s := n.state.Explain(r.ID)
	if s.Weight != s.FullWeight/100*21 || s.HeldBy != HeldByGrowth || s.EpochsToFull > 7 {
		t.Fatalf("it starts as %+v", s)
	}
	n.run(t, s.EpochsToFull+1)
	if s := n.state.Explain(r.ID); !near(s.Weight, 1e6, 3) || s.HeldBy != "" {
		t.Errorf("it ends as %+v", s)
	}
}

func TestAReturnerKeepsItsSideAndNoMoreThanItsWeight(t *testing.T) {
	n := newNetwork().crowd(60, 50)
	r := n.relays[0]
	n.run(t, 1)
	before := n.weight(r)
	r.down = true
	n.run(t, 3)
	r.down, r.kbit, r.WillExit = false, 500_000, true
	if n.run(t, 1); n.doc.Lookup(r.ID).MiddleWeight > 500_000/4 || n.doc.Lookup(r.ID).EndWeight != before {
		t.Errorf("it left with %d and came back as %+v", before, n.doc.Lookup(r.ID))
	}
	r.WillEnter = false
	if n.run(t, 3); n.doc.Lookup(r.ID).Side != consensus.MiddleOnly {
		t.Errorf("a former entry is now %v", n.doc.Lookup(r.ID).Side)
	}
}

func TestAThrottledRelayLosesWeightAndTheOthersKeepTheirs(t *testing.T) {
	n := newNetwork().crowd(6, 20)
	big := n.add(300, false, true)
	n.run(t, 1)
	big.kbit = 30_000
	for range 15 {
		if n.run(t, 1); n.weight(n.relays[2]) < 19_000 {
			t.Fatalf("an unchanged relay fell to %d", n.weight(n.relays[2]))
		}
	}
	if !near(n.weight(big), 30_000, 10) {
		t.Errorf("the throttled relay has %d", n.weight(big))
	}
}

func TestAReturnerIsListedOnlyOnceItIsMeasuredAgain(t *testing.T) {
	n := newNetwork().crowd(9, 20)
	returner, stayer := n.relays[0], n.relays[1]
	n.run(t, 1)
	returner.down = true
	n.run(t, 1)
	returner.down, returner.kbit, stayer.kbit = false, 0, 0
	n.run(t, 1)
	if n.doc.Lookup(returner.ID) != nil || n.doc.Lookup(stayer.ID).CapacityKbit != 20_000 {
		t.Errorf("with no readings, the returner is %+v and the other %+v", n.doc.Lookup(returner.ID), n.doc.Lookup(stayer.ID))
	}
}

func TestARelayTooBusyForProbesStaysListed(t *testing.T) {
	n := newNetwork().crowd(9, 20)
	busy, slow := n.relays[0], n.add(0.1, true, false)
	n.run(t, 1)
	busy.kbit = 1
	n.run(t, 20)
	if listed := n.doc.Lookup(busy.ID); listed == nil || listed.CapacityKbit != LeastCapacityKbit {
		t.Errorf("the busy relay is listed as %+v", listed)
	}
	if n.doc.Lookup(slow.ID) != nil {
		t.Error("a relay that was never fast enough is listed")
	}
}

func TestFailedServiceCutsAWeightUntilItRecovers(t *testing.T) {
	n := newNetwork().crowd(60, 50)
	r := n.relays[1]
	n.run(t, 1)
	full := n.weight(r)
	for _, failed := range []uint16{500, 0, 500, 0} {
		r.failed = failed
		if n.run(t, 1); n.weight(r) != full {
			t.Fatal("a single bad round cut the weight")
		}
	}
	r.failed = 900
	if n.run(t, 1); n.weight(r) > full*6/10 {
		t.Errorf("its first cut left %d of %d", n.weight(r), full)
	}
	if n.run(t, 4); n.weight(r) > full/10 || n.state.Explain(r.ID).HeldBy != HeldByService {
		t.Errorf("it still is %+v", n.state.Explain(r.ID))
	}
	r.failed = 0
	if n.run(t, 250); !near(n.weight(r), full, 5) {
		t.Errorf("it recovered to %d of %d", n.weight(r), full)
	}
	for _, r := range n.relays {
		r.failed = 600
	}
	if n.run(t, 5); n.state.Explain(n.relays[4].ID).HeldBy != "" {
		t.Error("a general overload cut a weight")
	}
}

func TestANewEntryIsCutByTheWeightThatLoadedIt(t *testing.T) {
	n := newNetwork().crowd(90, 50)
	n.run(t, 1)
	r := n.add(50, true, false)
	n.run(t, 2)
	middle := n.doc.Lookup(r.ID).MiddleWeight
	r.failed = 600
	n.run(t, 1)
	if ceiling := n.state.Lookup(r.ID).Service.CeilingKbit; !near(ceiling, middle/5, 5) {
		t.Errorf("it served 40%% at a middle weight of %d, and was cut to %d", middle, ceiling)
	}
}

func TestChanceCutsNobodyInAGeneralOverload(t *testing.T) {
	n, rng := newNetwork().crowd(30, 50), rand.New(rand.NewPCG(1, 1))
	n.run(t, 1)
	for range 20 {
		for _, r := range n.relays {
			r.failed = uint16(600 + rng.IntN(400))
		}
		n.run(t, 1)
		if i := slices.IndexFunc(n.state.Records, func(r Record) bool { return r.Service.CeilingKbit > 0 }); i >= 0 {
			t.Fatalf("cut %+v", n.state.Records[i])
		}
	}
}

func TestANewEntryLendsWhatItsFewClientsLeaveFree(t *testing.T) {
	n := newNetwork().crowd(90, 50)
	n.run(t, 1)
	r := n.add(50, true, false)
	n.run(t, 30)
	if line := n.doc.Lookup(r.ID); line.EndWeight < 45_000 || line.MiddleWeight < 45_000 {
		t.Errorf("with hardly any clients it is %+v", line)
	}
	n.params.EntryLifetime = 5 * n.params.EpochLength
	if n.run(t, 30); !near(n.weight(r), 50_000, 5) {
		t.Errorf("with its share of clients it is %+v", n.doc.Lookup(r.ID))
	}
}

func FuzzUnmarshalState(f *testing.F) {
	n := newNetwork().crowd(3, 100)
	n.run(f, 1)
	for _, state := range []State{n.state, witnessed(f, 3).state} {
		encoded, _ := state.MarshalBinary()
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var s State
		if s.UnmarshalBinary(data) == nil {
			var twin State
			if again, _ := s.MarshalBinary(); twin.UnmarshalBinary(again) != nil || twin.Epoch != s.Epoch || !slices.Equal(twin.Records, s.Records) || data[0] == again[0] && len(again) != len(data) {
				t.Fatal("a state changed as it was written")
			}
		}
	})
}
