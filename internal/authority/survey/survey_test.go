package survey

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/relay/drill"
	_ "lanternpost/internal/testkit/seeded"
)

func drawMembers(t *rapid.T) []Member {
	members := make([]Member, rapid.IntRange(0, 200).Draw(t, "relays"))
	for i := range members {
		members[i].ID, members[i].Bandwidth = keys.ID{byte(i)}, rapid.Int64Range(0, 1e11).Draw(t, "claim")
		members[i].Role, members[i].EarnedKbit = Role(rapid.IntRange(0, 2).Draw(t, "role")), rapid.Uint32().Draw(t, "earned")>>(i%33)
	}
	return members
}

func TestPairsAreMutualAndTestedRelaysFaceOnlyWitnesses(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := Plan(drawMembers(t), [32]byte{rapid.Byte().Draw(t, "seed")})
		for i, call := range d.Calls {
			var kbit float64
			for _, p := range call.Pairs {
				if peer := d.Calls[p.Peer]; p.Peer == i || !slices.Contains(peer.Pairs, Pair{i, p.Kbit}) || call.Relay.Role == Tested && peer.Relay.Role == Tested {
					t.Fatalf("%d has the pair %v", i, p)
				}
				kbit += float64(p.Kbit)
			}
			if call.SizeKbit > weights.Kbit(call.Relay.Bandwidth) || math.Abs(kbit-float64(call.SizeKbit)) > leastPairKbit*float64(len(d.Calls)) {
				t.Fatalf("%+v has a size of %d, and pairs of %.0f", call.Relay, call.SizeKbit, kbit)
			}
		}
	})
}

func TestEveryAuthorityPlansTheSameDrill(t *testing.T) {
	eachWay(t, 100, func(t *testing.T, b *bench) {
		b.found().add(30, 5)
		b.run(1)
		reversed := slices.Clone(b.candidates)
		slices.Reverse(reversed)
		if !reflect.DeepEqual(Plan(Muster(b.state, b.candidates, b.named), [32]byte{}), Plan(Muster(b.state, reversed, b.named), [32]byte{})) {
			t.Error("the order of the relays changes the plan")
		}
	})
}

// The schedule knows nothing of authorities or of relays, so no number of them brings another drill.
func TestThereIsAtMostOneDrillAnEpoch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		length := time.Duration(rapid.IntRange(1, 86400).Draw(t, "epoch")) * time.Second
		gap, drills := time.Duration(rapid.Float64Range(0, 20).Draw(t, "gap")*float64(length)), 0
		for epoch := range uint64(100) {
			doc := document(epoch+1, length)
			start, due := new(Survey).Schedule(doc, gap, time.Second/2)
			if into := start.Sub(doc.Start); due && (into < time.Second/2 || into >= length) {
				t.Fatalf("a drill starts %v into its epoch", into)
			} else if due {
				drills++
			}
		}
		if every := max(1, math.Ceil(float64(gap)/float64(length))); drills != int(100/every) {
			t.Fatalf("%d drills in 100 epochs", drills)
		}
	})
}

func TestSeniorsStandInOnlyWhereNoWitnessIsNamed(t *testing.T) {
	b := newBench(t).addHonest(50).found().run(1)
	young := b.add(1, 20)[0]
	b.run(3)
	for _, m := range Muster(b.state, b.candidates, nil) {
		if (m.Role == Senior) == (m.ID == young) {
			t.Errorf("%v has the role %d", m.ID, m.Role)
		}
	}
	if slices.ContainsFunc(Muster(b.state, b.candidates, []keys.ID{{0xff}}), func(m Member) bool { return m.Role != Tested }) {
		t.Error("relays stand in for a named witness that is down")
	}
	for _, m := range Muster(b.state, b.candidates, []keys.ID{young}) {
		if m.Role == Senior || (m.Role == Named) != (m.ID == young) {
			t.Errorf("beside a named witness, %v has the role %d", m.ID, m.Role)
		}
	}
}

func TestANetworkThatOutgrowsItsFoundersIsMeasuredInFull(t *testing.T) {
	b := newBench(t).addHonest(20).found().run(1)
	b.addHonest(100).run(60).checkNear(120, 0.1)
}

func TestChangesAreFollowed(t *testing.T) {
	eachWay(t, 200, func(_ *testing.T, b *bench) {
		b.found().run(12)
		for _, step := range []struct {
			factor float64
			epochs int
		}{{0.5, 3}, {1, 9}, {2, 9}} {
			for _, id := range b.ids(0, 20) {
				*b.links[id] *= step.factor
			}
			b.run(step.epochs).checkNear(200, 0.11)
		}
	})
}

func TestANewcomerIsMeasuredInFullAtOnce(t *testing.T) {
	eachWay(t, 300, func(_ *testing.T, b *bench) {
		b.found().run(1).add(1, 500)
		b.run(1).checkNear(301, 0.02)
	})
}

func TestNewcomersThatMustShareTheirRoomClimbQuickly(t *testing.T) {
	b := newBench(t).addHonest(100).found().run(1)
	b.tamper = scale(func(keys.ID, keys.ID) float64 { return 0.85 })
	b.add(400, 0.5)
	for range 20 {
		b.add(1, 50)
	}
	if got := b.run(4).counts(b.ids(500, 520)...); got < 0.75 {
		t.Errorf("they count %.2f times", got)
	}
}

func TestARelayRecoversFromADipThoughEveryPairLosesSome(t *testing.T) {
	b := newBench(t).addHonest(100).found()
	b.tamper = scale(func(keys.ID, keys.ID) float64 { return 0.88 })
	id := b.run(12).candidates[30].ID
	*b.links[id] /= 2
	b.run(4)
	*b.links[id] *= 2
	if got := b.run(8).counts(id); got < 0.8 {
		t.Errorf("it counts %.2f times", got)
	}
}

func TestNeitherLossNorMissedCallsCompound(t *testing.T) {
	eachWay(t, 200, func(t *testing.T, b *bench) {
		b.found()
		loss := scale(func(keys.ID, keys.ID) float64 { return 1 - 0.16*b.rng.Float64() })
		b.tamper = func(d *Drill, counts []Count) {
			loss(d, counts)
			for i := range counts {
				if b.rng.IntN(8) == 0 {
					counts[i].Kbit = nil
				}
			}
		}
		if got := b.run(60).counts(b.ids(0, 200)...); got < 0.85 {
			t.Errorf("the links count %.2f times", got)
		}
	})
}

func TestNoNumberOfIdentitiesMakesALinkCountMore(t *testing.T) {
	for _, c := range []struct {
		identities int
		mbit       float64
	}{{2, 80}, {40, 80}, {6, 1000}, {100, 1200}, {200, 2000}} {
		eachWay(t, 300, func(t *testing.T, b *bench) {
			ids := b.found().run(1).addCheats(c.identities, c.mbit)
			for range 24 {
				if got := b.run(1).counts(ids...); got > 1.01 {
					t.Fatalf("%v counts %.2f times", c, got)
				}
			}
			if got := b.counts(ids...); got < 0.8 {
				t.Errorf("%v counts only %.2f times", c, got)
			}
		})
	}
}

func TestTakingTurnsAtSilenceGainsAtMostAFifth(t *testing.T) {
	for _, turns := range []int{2, 3, 6, 12} {
		b := newBench(t).addHonest(100).nameFastest().found().run(1)
		ids := b.addCheats(turns, 60)
		b.tamper = func(d *Drill, counts []Count) {
			silent := slices.IndexFunc(d.Calls, func(c Call) bool { return c.Relay.ID == ids[b.drills%turns] })
			counts[silent].Kbit = nil
		}
		*b.links[ids[0]] *= float64(turns) / float64(turns-1) // the others have the silent one's part
		if got := b.run(60).counts(ids...) * float64(turns) / float64(turns-1); got > 1.21 {
			t.Errorf("%d identities count %.2f times", turns, got)
		}
	}
}

func TestBeingAwayForDrillsKeepsNoCapacity(t *testing.T) {
	b := newBench(t).addHonest(100).found().run(12)
	all, away := b.candidates, b.candidates[99].ID
	b.candidates = all[:99]
	b.Update(b.candidates, b.doc)
	b.run(goneAfter)
	b.candidates = all
	if b.Update(all, b.doc); b.counts(away) != 0 {
		t.Errorf("before it has proved anything again, it counts %.2f times", b.counts(away))
	}
	b.run(1).checkNear(100, 0.02)
}

func TestTestedRelaysCannotLowerNamedWitnessesOrEachOther(t *testing.T) {
	b := newBench(t).addHonest(300).nameFastest().found().run(1)
	liars := b.addCheats(200, 2000)
	b.run(12)
	before := b.counts(b.ids(0, 300)...)
	b.tamper = deny(liars, b.ids(0, 300))
	if got := b.run(12).counts(b.ids(0, 300)...); got < 0.98*before || b.counts(liars...) > 0.01 {
		t.Errorf("the victims went from %.2f to %.2f, and the liars to %.2f", before, got, b.counts(liars...))
	}
}

func TestAFewLyingWitnessesHurtOnlyThemselves(t *testing.T) {
	b := newBench(t).addHonest(300).found().run(12)
	liars := b.ids(296, 300)
	b.tamper = deny(liars, b.ids(0, 250))
	b.run(3).checkNear(290, 0.02)
	if got := b.counts(liars...); got > 0.25 {
		t.Errorf("the liars count %.2f times", got)
	}
}

// Named witnesses withstand a third that lie. Senior relays in their place withstand only a sixth.
func TestLyingWitnessesCutNoMoreThanTheyWithhold(t *testing.T) {
	lie := func(b *bench, count int) (victims, liars float64) {
		b.found().run(12)
		b.tamper = deny(b.ids(300-count, 300), b.ids(0, 100))
		return b.run(40).counts(b.ids(0, 100)...), b.counts(b.ids(300-count, 300)...)
	}
	// The liars and their victims have as much capacity, and each denied pair costs both alike.
	if victims, liars := lie(newBench(t).addHonest(300).nameFastest(), 100); victims < 0.8 || liars > 1.02*victims {
		t.Errorf("with names, the victims count %.2f times, and the liars %.2f", victims, liars)
	}
	if victims, liars := lie(newBench(t).addHonest(300), 50); victims < 0.8 || liars > victims {
		t.Errorf("without names, the victims count %.2f times, and the liars %.2f", victims, liars)
	}
}

// A relay holds its chat to a sixth of its link for the drill, and gets no credit for it.
func TestARiseInEveryonesChatMovesNoShare(t *testing.T) {
	eachWay(t, 100, func(t *testing.T, b *bench) {
		b.found().run(4)
		for _, link := range b.links {
			*link *= 1 - min(0.4, drill.MostChat)
		}
		drills := b.drills
		if b.run(100).checkNear(100, 0.03); b.drills != drills+100 || b.counts(b.ids(0, 100)...) < 0.98 {
			t.Errorf("chat was held back in %d drills, and the links count %.2f times", b.drills-drills, b.counts(b.ids(0, 100)...))
		}
	})
}

func TestARiseInEveryonesChatIsHeldBackForOneDrill(t *testing.T) {
	for before := range restDrills {
		eachWay(t, 100, func(t *testing.T, b *bench) {
			b.found().run(4 + before)
			held := b.chat(0.4)
			if b.run(3); *held != 1 {
				t.Errorf("chat was held back in %d drills", *held)
			}
		})
	}
}

// A relay gets no credit for its chat, so some drills must hold that back for as long as it lasts.
func TestLastingChatMovesNoShareAndMakesDrillsRare(t *testing.T) {
	eachWay(t, 100, func(t *testing.T, b *bench) {
		b.found().run(3)
		held := b.chat(0.4)
		b.run(100)
		if fast, slow := b.counts(b.ids(25, 50)...), b.counts(b.ids(0, 25)...); *held != 100/restDrills || math.Abs(fast/slow-1) > 0.02 || slow < 0.98*(1-drill.MostChat) {
			t.Errorf("chat was held back in %d drills, and the links count %.2f and %.2f times", *held, fast, slow)
		}
		b.chat(0.1)
		drills := b.run(restDrills).drills
		if b.run(10); b.drills != drills+10 {
			t.Errorf("once chat has fallen, ten epochs have %d drills", b.drills-drills)
		}
	})
}

func TestARestartedAuthorityStartsFromThePublishedCapacities(t *testing.T) {
	b := newBench(t).addHonest(100).found().run(3)
	restarted := New(b.config, b.rng)
	restarted.Update(b.candidates, b.doc)
	b.Survey, b.tamper = restarted, scale(func(keys.ID, keys.ID) float64 { return 0.5 })
	b.run(1).checkNear(100, 0.1)
}
