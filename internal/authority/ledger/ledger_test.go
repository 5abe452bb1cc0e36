package ledger

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	_ "lanternpost/internal/testkit/seeded"
)

var founded = time.UnixMilli(1e12)

// council is authorities that all see the same relays.
type council struct {
	members []*keys.Identity
	relays  []*keys.Identity
	honest  Vote
	genesis *State
}

func descriptor(relay *keys.Identity, i int, revision uint64) []byte {
	return directory.Descriptor{
		ID: relay.ID(), Revision: revision, OnionKey: [32]byte{byte(revision)}, Bandwidth: 1e9, WillEnter: i%3 == 0, WillExit: i%3 == 1,
		Addr:  netip.AddrPortFrom(netip.AddrFrom4([4]byte{11 + byte(i>>8), byte(i), 0, 1}), 443),
		Addr6: netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 1, byte(i >> 8), byte(i), 1}), 443),
	}.Sign(relay)
}

func newCouncil(members, relays int) *council {
	c := &council{honest: Vote{Start: founded, Quota: uint32(relays), Terms: Terms{Epoch: time.Hour, Destinations: []string{"inbox.example:443"}}}}
	for i := range members {
		c.members = append(c.members, keys.FromSeed([32]byte{byte(i)}))
		c.honest.Terms.Members = append(c.honest.Terms.Members, c.members[i].ID())
	}
	for i := range relays {
		relay := keys.FromSeed([32]byte{byte(i), byte(i >> 8), 1})
		c.relays = append(c.relays, relay)
		c.honest.Descriptors = append(c.honest.Descriptors, descriptor(relay, i, 2))
		c.honest.Reports = append(c.honest.Reports, weights.Report{ID: relay.ID(), CapacityKbit: uint32(10_000 + 100*i)})
	}
	c.genesis = Genesis("test", c.honest.Terms.Members)
	return c
}

// ballots returns every member's honest ballot.
func (c *council) ballots(s *State) (list [][]byte) {
	for _, member := range c.members {
		if s.Signing() {
			list = append(list, s.Sign(member))
		} else {
			list = append(list, s.Vote(member, c.honest))
		}
	}
	return list
}

func (c *council) step(s *State) *State { return testkit.Must(s.Next(Bundle(c.ballots(s)))) }

func (c *council) epoch(s *State) *State { return c.step(c.step(s)) }

func TestBundlesNeedAQuorumOfThisStepsBallots(t *testing.T) {
	c := newCouncil(4, 9)
	state, earlier := c.genesis, Genesis("another network", c.honest.Terms.Members)
	for range 4 {
		good := c.ballots(state)
		for name, last := range map[string][][]byte{
			"too few": nil, "a repeat": {good[0]}, "a replay": {c.ballots(earlier)[2]},
			"an outsider": {state.Vote(keys.Generate(), c.honest)}, "a cut one": {good[2][:len(good[2])-1]},
		} {
			if _, err := state.Next(Bundle(slices.Concat(good[:2], last))); err == nil {
				t.Errorf("step %d took a bundle with %s", state.Step(), name)
			}
		}
		earlier, state = state, testkit.Must(state.Next(Bundle(good[:3])))
	}
	if state.Latest().Epoch != 2 || !state.Latest().Start.Equal(founded.Add(time.Hour)) {
		t.Errorf("epoch %d starts at %v", state.Latest().Epoch, state.Latest().Start)
	}
}

func TestLiarCannotFoundTheNetworkOnItsOwnRelays(t *testing.T) {
	c := newCouncil(4, 9)
	lie := c.honest
	lie.Reports, lie.Quota = lie.Reports[:3], 0
	if _, err := c.genesis.Next(Bundle(append(c.ballots(c.genesis)[:2], c.genesis.Vote(c.members[3], lie)))); err == nil {
		t.Error("founded on three relays of nine")
	}
}

func TestLiarsChangeNothingThatTheHonestAgreeOn(t *testing.T) {
	checkLiars(t, func(c *council) *State { return c.epoch(c.epoch(c.genesis)) }) // by when the seed of stand-ins is drawn
}

// The liars also propose, so they choose which honest votes join theirs.
func checkLiars(t *testing.T, start func(*council) *State) {
	councils := []*council{newCouncil(4, 9), newCouncil(7, 9)}
	rapid.Check(t, func(t *rapid.T) {
		faulty := rapid.IntRange(1, 2).Draw(t, "faulty")
		c := councils[faulty-1]
		state := start(c)
		list := c.ballots(state)[:rapid.IntRange(2*faulty+1, 3*faulty+1).Draw(t, "ballots")]
		for i := range faulty {
			sybil := keys.FromSeed([32]byte{9, 9, 9})
			lie := Vote{
				Start: time.UnixMilli(rapid.Int64().Draw(t, "start")), Terms: Terms{Members: []keys.ID{sybil.ID()}, Epoch: time.Second},
				Descriptors: [][]byte{descriptor(c.relays[0], 0, 1), descriptor(sybil, 0, 1), descriptor(c.relays[1], 1, 3)},
				Reports:     slices.Repeat([]weights.Report{{ID: sybil.ID(), CapacityKbit: 1e6}}, 5),
			}
			lie.Descriptors[2][50]++
			lie.DeadAddr6 = []keys.ID{c.relays[0].ID(), c.relays[1].ID()}
			for _, relay := range c.relays[:rapid.IntRange(0, len(c.relays)).Draw(t, "reported")] {
				lie.Reports = append(lie.Reports, weights.Report{ID: relay.ID(), CapacityKbit: rapid.Uint32().Draw(t, "capacity")})
			}
			list[i] = state.Vote(c.members[i], lie)
		}
		got := testkit.Must(state.Next(Bundle(rapid.Permutation(list).Draw(t, "order"))))
		if !bytes.Equal(got.Encode(), c.step(state).Encode()) {
			t.Fatal("the lies changed the state")
		}
	})
}

func TestFloodOfNewcomersDelistsNobody(t *testing.T) {
	c := newCouncil(4, 9)
	state := c.step(c.step(c.genesis))
	for i := range consensus.MaxRelays {
		c.honest.Reports = append(c.honest.Reports, weights.Report{ID: keys.ID{0, 0, byte(i), byte(i >> 8)}})
	}
	slices.Reverse(c.honest.Reports)
	if listed := len(c.step(c.step(state)).Latest().Relays); listed != len(c.relays) {
		t.Errorf("%d relays are left", listed)
	}
}

func TestDecodedStateContinuesAlike(t *testing.T) {
	c := newCouncil(4, 30)
	for state := c.genesis; state.Step() < 6; {
		restored := testkit.Must(Decode(state.Encode()))
		state = c.step(state)
		if !bytes.Equal(c.step(restored).Encode(), state.Encode()) {
			t.Fatalf("a restored state went another way at step %d", state.Step())
		}
	}
}

func FuzzVote(f *testing.F) {
	c := newCouncil(4, 3)
	state := c.step(c.step(c.genesis))
	honest := c.ballots(state)
	f.Add(honest[3][33 : len(honest[3])-64])
	f.Fuzz(func(t *testing.T, content []byte) {
		_, _ = state.Next(content)
		lie := state.seal(c.members[3], content)
		if _, err := state.Check(lie); err == nil {
			if _, err := state.Next(Bundle([][]byte{honest[0], honest[1], lie})); err != nil {
				t.Fatalf("one ballot that passed its check spoils a bundle: %v", err)
			}
		}
	})
}

func FuzzDecode(f *testing.F) {
	c := newCouncil(4, 3)
	f.Add(c.step(c.step(c.step(c.genesis))).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if state, err := Decode(data); err == nil {
			if _, err := Decode(state.Encode()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// BenchmarkVotes is one authority's work on a bundle of seven votes on 6,000 relays.
func BenchmarkVotes(b *testing.B) {
	c := newCouncil(7, 6000)
	for _, state := range []*State{c.genesis, c.step(c.step(c.genesis))} {
		b.Run(fmt.Sprint("epoch ", state.Weights.Epoch+1), func(b *testing.B) {
			bundle, size := Bundle(c.ballots(state)), 0
			for b.Loop() {
				size = len(testkit.Must(state.Next(bundle)).Encode())
			}
			b.ReportMetric(float64(len(bundle)), "bundle-bytes")
			b.ReportMetric(float64(size), "state-bytes")
		})
		c.honest.Descriptors = nil
	}
}
