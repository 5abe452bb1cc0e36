package survey

import (
	"flag"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/relay/drill"
)

var seed = flag.Uint64("seed", 1, "of the drills' pairs")

// bench is a network with one authority, whose survey and weights are real.
type bench struct {
	*Survey
	t          *testing.T
	candidates []weights.Candidate
	named      []keys.ID
	links      map[keys.ID]*float64 // kbit/s, which identities may share
	limits     map[keys.ID]*float64 // the same, for uplinks that links share
	uplinks    [20]float64
	cheats     map[keys.ID]bool // they send each other nothing, and count it in full
	state      weights.State
	drills     int
	tamper     func(*Drill, []Count) // changes what the relays would answer
}

func newBench(t *testing.T) *bench {
	t.Logf("-seed %d", *seed)
	return &bench{
		Survey: New(Config{Interval: 10 * time.Minute, ProbeLength: time.Second}, rand.New(rand.NewPCG(*seed, 1))), t: t,
		links: map[keys.ID]*float64{}, limits: map[keys.ID]*float64{}, cheats: map[keys.ID]bool{}, tamper: func(*Drill, []Count) {},
	}
}

// add puts identities on one link, each in another subnet and claiming all of it.
func (b *bench) add(identities int, mbit float64) (ids []keys.ID) {
	link := new(1000 * mbit)
	for range identities {
		i := len(b.candidates)
		id, addr := keys.ID{byte(i), byte(i >> 8)}, netip.AddrPortFrom(netip.AddrFrom4([4]byte{byte(i * 37), byte(i >> 8), 0, 1}), 1)
		b.candidates = append(b.candidates, weights.Candidate{ID: id, Addr: addr, Bandwidth: int64(mbit * 1e6), WillEnter: i%3 == 0, WillExit: i%3 == 1})
		b.links[id], ids = link, append(ids, id)
	}
	return ids
}

func (b *bench) addCheats(identities int, mbit float64) []keys.ID {
	ids := b.add(identities, mbit)
	for _, id := range ids {
		b.cheats[id] = true
	}
	return ids
}

// addHonest adds relays of 1 to 50 Mbit/s.
func (b *bench) addHonest(n int) *bench {
	for i := range n {
		b.add(1, float64(1+i%50))
	}
	return b
}

// nameFastest names the relays that have two thirds of addHonest's capacity.
func (b *bench) nameFastest() *bench {
	for _, c := range b.candidates {
		if c.Bandwidth >= 30e6 {
			b.named = append(b.named, c.ID)
		}
	}
	return b
}

// eachWay runs a test with named witnesses, and with senior relays in their place.
func eachWay(t *testing.T, relays int, test func(*testing.T, *bench)) {
	t.Run("named", func(t *testing.T) { test(t, newBench(t).addHonest(relays).nameFastest()) })
	t.Run("unnamed", func(t *testing.T) { test(t, newBench(t).addHonest(relays)) })
}

func (b *bench) found() *bench {
	b.Update(b.candidates, nil)
	for d := b.FoundingDrill(b.named); d != nil; d = b.FoundingDrill(b.named) {
		if b.play(d); b.drills > 100 {
			b.t.Fatal("the founding does not end")
		}
	}
	return b
}

// run publishes a document in each epoch, and holds its drill if one is due.
func (b *bench) run(epochs int) *bench {
	for range epochs {
		in := weights.Input{Start: time.Unix(3600*int64(b.state.Epoch+*seed), 0), Candidates: b.candidates, Votes: []weights.Vote{{Reports: b.Reports()}}}
		doc, state, err := weights.Next(weights.Params{Authorities: 1, EpochLength: time.Hour}, b.state, b.doc, in)
		if err != nil {
			b.t.Fatal(err)
		}
		b.state = state
		b.Update(b.candidates, doc)
		if _, due := b.Schedule(doc, time.Hour, 0); due {
			b.play(Plan(Muster(state, b.candidates, b.named), doc.Hash()))
		}
	}
	return b
}

// play has each link slow all its pairs alike.
func (b *bench) play(d *Drill) {
	feigned := func(call Call, p Pair) bool { return b.cheats[call.Relay.ID] && b.cheats[d.Calls[p.Peer].Relay.ID] }
	asked, counts := map[*float64]float64{}, make([]Count, len(d.Calls))
	for _, call := range d.Calls {
		for _, p := range call.Pairs {
			if !feigned(call, p) {
				asked[b.links[call.Relay.ID]] += float64(p.Kbit)
			}
		}
	}
	for _, call := range d.Calls {
		asked[b.limits[call.Relay.ID]] += min(float64(call.SizeKbit), *b.links[call.Relay.ID])
	}
	through := func(line *float64) float64 {
		if line == nil {
			return 1
		}
		return min(1, *line/asked[line])
	}
	pace := func(call Call) float64 { return through(b.links[call.Relay.ID]) * through(b.limits[call.Relay.ID]) }
	for i, call := range d.Calls {
		counts[i].Kbit = make([]uint32, len(call.Pairs))
		for k, p := range call.Pairs {
			counts[i].Kbit[k] = math.MaxUint32
			if !feigned(call, p) {
				counts[i].Kbit[k] = uint32(float64(p.Kbit)*min(pace(call), pace(d.Calls[p.Peer])) + 0.5)
			}
		}
	}
	b.tamper(d, counts)
	b.RecordDrill(d, counts)
	b.drills++
}

// scale changes each count by a factor.
func scale(factor func(relay, peer keys.ID) float64) func(*Drill, []Count) {
	return func(d *Drill, counts []Count) {
		for i, call := range d.Calls {
			for k, p := range call.Pairs {
				counts[i].Kbit[k] = uint32(float64(min(counts[i].Kbit[k], p.Kbit)) * factor(call.Relay.ID, d.Calls[p.Peer].Relay.ID))
			}
		}
	}
}

// chat fills this part of every link with chat, and counts the drills that hold it back.
func (b *bench) chat(part float64) (held *int) {
	held = new(int)
	b.tamper = func(d *Drill, counts []Count) {
		scale(func(keys.ID, keys.ID) float64 { return 1 - min(part, drill.MostChat) })(d, counts)
		for i := range counts {
			counts[i].HeldChat = part > drill.MostChat
		}
		*held += count[int](counts[0].HeldChat)
	}
	return held
}

// deny has some relays count nothing from their victims.
func deny(liars, victims []keys.ID) func(*Drill, []Count) {
	return scale(func(relay, peer keys.ID) float64 {
		if slices.Contains(liars, relay) && slices.Contains(victims, peer) {
			return 0
		}
		return 1
	})
}

func (b *bench) ids(from, to int) (ids []keys.ID) {
	for _, c := range b.candidates[from:to] {
		ids = append(ids, c.ID)
	}
	return ids
}

// counts returns the votes for some relays, over their links.
func (b *bench) counts(ids ...keys.ID) float64 {
	var voted, carried float64
	seen := map[*float64]bool{}
	for _, r := range b.Reports() {
		if link := b.links[r.ID]; slices.Contains(ids, r.ID) {
			if voted += float64(r.CapacityKbit); !seen[link] {
				carried, seen[link] = carried+*link, true
			}
		}
	}
	return voted / carried
}

// weight returns what some relays have together. An entry's two weights can overlap, so none counts for over its capacity.
func (b *bench) weight(ids ...keys.ID) (kbit float64) {
	for _, id := range ids {
		s := b.state.Explain(id)
		kbit += float64(min(s.Weight, s.CapacityKbit))
	}
	return kbit
}

// checkNear checks the first relays' votes against their links.
func (b *bench) checkNear(relays int, margin float64) {
	b.t.Helper()
	for _, r := range b.Reports() {
		if link := *b.links[r.ID]; slices.Contains(b.ids(0, relays), r.ID) && math.Abs(float64(r.CapacityKbit)/link-1) > margin {
			b.t.Fatalf("a link of %.0f kbit/s has a vote of %d", link, r.CapacityKbit)
		}
	}
}

func document(epoch uint64, length time.Duration) *consensus.Document {
	return &consensus.Document{Epoch: epoch, Start: time.Unix(0, 0).Add(time.Duration(epoch) * length), Length: length}
}
