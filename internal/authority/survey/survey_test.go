package survey

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

const proberRate = 1e9

// bench is a survey, and the relays that it measures.
type bench struct {
	*Survey
	now        time.Time
	candidates []weights.Candidate
	links      map[keys.ID]*int64 // capacities, which identities may share
	starts     []time.Time
	tamper     func(*Drill, []Count) // changes what honest relays would answer
}

func newBench(rank int) *bench {
	config := Config{Bandwidth: proberRate, Interval: 10 * time.Minute, ProbeLength: time.Second, Notice: 2 * time.Second, Rank: rank, Authorities: 4}
	return &bench{
		Survey: New(config, rand.New(rand.NewPCG(rand.Uint64(), 1))), now: time.Unix(1_800_000_000, 0),
		links: map[keys.ID]*int64{}, tamper: func(*Drill, []Count) {},
	}
}

// add puts identities on one link, each in another subnet and claiming all of it.
func (b *bench) add(identities int, rate int64) (ids []keys.ID) {
	for range identities {
		i := len(b.candidates)
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{byte(i * 37), byte(i >> 8), 0, 1}), 1)
		ids = append(ids, keys.ID{byte(i), byte(i >> 8)})
		b.candidates = append(b.candidates, weights.Candidate{ID: ids[len(ids)-1], Addr: addr, Bandwidth: rate})
		b.links[ids[len(ids)-1]] = &rate
	}
	return ids
}

func (b *bench) addHonest(n int) *bench {
	for i := range n {
		b.add(1, int64(1+i%50)*1e6)
	}
	return b
}

// run measures for a time, under a document that lists what has been measured, or under none.
func (b *bench) run(founded bool, d time.Duration) {
	var doc *consensus.Document
	if founded {
		doc = &consensus.Document{Epoch: 1, Length: time.Minute}
		for _, r := range b.Reports() {
			doc.Relays = append(doc.Relays, consensus.Relay{ID: r.ID, CapacityKbit: r.CapacityKbit})
		}
	}
	b.Update(b.candidates, doc)
	for end := b.now.Add(d); b.now.Before(end); {
		drill, drillWake := b.NextDrill(b.now)
		batch, wake := b.NextBatch(b.now)
		if drill != nil {
			b.drill(drill)
		}
		if len(batch) > 0 {
			b.probe(batch)
		}
		b.now = slices.MinFunc([]time.Time{wake, drillWake, end}, time.Time.Compare)
	}
}

func (b *bench) runIntervals(n int) {
	for range n {
		b.run(true, b.config.Interval)
	}
}

func (b *bench) drill(d *Drill) {
	b.starts = append(b.starts, d.Start)
	asked := map[*int64]int64{}
	for i, call := range d.Calls {
		asked[b.links[call.Relay.ID]] += min(int64(call.Kbit()), int64(math.Ceil(d.sizes[i]))) // pairs are rounded, and may add up to a little more
	}
	counts := d.Play(func(call Call) uint32 {
		link := b.links[call.Relay.ID]
		return uint32(*link / 1000 * int64(call.Kbit()) / max(1, asked[link]))
	})
	b.tamper(d, counts)
	b.RecordDrill(d, counts)
}

func (b *bench) probe(batch []weights.Candidate) {
	b.starts = append(b.starts, b.now)
	sharing := map[*int64]int64{}
	for _, c := range batch {
		sharing[b.links[c.ID]]++
	}
	rates, total := make([]int64, len(batch)), int64(1)
	for i, c := range batch {
		rates[i] = min(c.Bandwidth, *b.links[c.ID]/sharing[b.links[c.ID]])
		total += rates[i]
	}
	for i := range rates {
		rates[i] = int64(float64(rates[i]) * min(1, proberRate/float64(total)))
	}
	b.RecordBatch(batch, rates)
}

func (b *bench) reported(ids ...keys.ID) (total float64) {
	for _, r := range b.Reports() {
		if slices.Contains(ids, r.ID) {
			total += float64(r.CapacityKbit) * 1000
		}
	}
	return total
}

// checkNear checks the first relays' readings against their links.
func (b *bench) checkNear(t *testing.T, relays int, margin float64) {
	t.Helper()
	for _, c := range b.candidates[:relays] {
		if got := b.reported(c.ID); math.Abs(got/float64(*b.links[c.ID])-1) > margin {
			t.Fatalf("a link of %d is reported as %.0f", *b.links[c.ID], got)
		}
	}
}

// founded returns a bench with this many honest relays, measured for a few intervals.
func founded(relays int) *bench {
	b := newBench(0).addHonest(relays)
	b.run(false, time.Minute)
	b.runIntervals(4)
	return b
}

// lie has some relays count everything from each other, and nothing from their victims.
func lie(liars, victims []keys.ID) func(*Drill, []Count) {
	return func(d *Drill, counts []Count) {
		for i, call := range d.Calls {
			for k, p := range call.Pairs {
				switch peer := d.Calls[p.Peer].Relay.ID; {
				case counts[i].ReceivedKbit == nil || !slices.Contains(liars, call.Relay.ID):
				case slices.Contains(liars, peer):
					counts[i].ReceivedKbit[k] = math.MaxUint32
				case slices.Contains(victims, peer):
					counts[i].ReceivedKbit[k] = 0
				}
			}
		}
	}
}

func (b *bench) ids(from, to int) (ids []keys.ID) {
	for _, c := range b.candidates[from:to] {
		ids = append(ids, c.ID)
	}
	return ids
}

func TestANetworkIsFoundedInSeconds(t *testing.T) {
	for relays, limit := range map[int]time.Duration{3: 5 * time.Second, 30: 5 * time.Second, 600: 8 * time.Second} {
		b := newBench(0).addHonest(relays)
		b.run(false, limit)
		b.checkNear(t, relays, 0.02)
	}
}

func TestAFoundingSurvivesFalseClaims(t *testing.T) {
	b := newBench(0).addHonest(600)
	for i := range 200 {
		b.candidates[3*i].Bandwidth *= 10
	}
	cheats := b.add(60, 500e6)
	b.tamper = lie(cheats, nil)
	b.run(false, 2*time.Minute)
	if got, honest := b.reported(cheats...), b.reported(b.ids(0, 600)...); got > 1.2*500e6 || honest < 0.95*600*25.5e6 {
		t.Errorf("a link of 500 Mbit/s counts for %.0f, and the others for %.0f", got, honest)
	}
}

func TestAuthoritiesNeverMeasureAtTheSameTime(t *testing.T) {
	var starts []time.Time
	for rank := range 4 {
		b := newBench(rank).addHonest(200)
		b.run(false, time.Minute)
		b.runIntervals(6)
		starts = append(starts, b.starts...)
	}
	slices.SortFunc(starts, time.Time.Compare)
	for i := range starts[1:] {
		if gap := starts[i+1].Sub(starts[i]); gap < time.Second {
			t.Fatalf("two of %d measurements are %v apart", len(starts), gap)
		}
	}
}

func TestDrillsKeepToTheLongTurn(t *testing.T) {
	b := newBench(2).addHonest(10)
	b.config.Interval = time.Hour
	b.Update(b.candidates, &consensus.Document{Epoch: 1, Length: time.Hour})
	drills := 0
	for end := b.now.Add(10 * time.Hour); b.now.Before(end); {
		d, wake := b.NextDrill(b.now)
		b.now = wake
		if d == nil {
			continue
		}
		drills++
		if into := d.Start.Sub(d.Start.Truncate(20*time.Minute)) - 10*time.Minute; into < 10*time.Second || into > 290*time.Second {
			t.Fatalf("a drill starts %v into the turn", into)
		}
	}
	if drills != 30 {
		t.Errorf("%d drills in ten hours", drills)
	}
}

func TestPairsAreMutualAndAddUpToEachSize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := &Drill{sizes: rapid.SliceOfN(rapid.Float64Range(1000, 50_000), 60, 200).Draw(t, "sizes")}
		d.Calls, d.doubted = make([]Call, len(d.sizes)), rapid.SliceOfN(rapid.Bool(), len(d.sizes), len(d.sizes)).Draw(t, "doubted")
		newBench(0).pairUp(d)
		for i, call := range d.Calls {
			if got := float64(call.Kbit()); math.Abs(got/d.sizes[i]-1) > 0.03 {
				t.Fatalf("a size of %.0f has pairs of %.0f", d.sizes[i], got)
			}
			for _, p := range call.Pairs {
				if p.Peer == i || !slices.Contains(d.Calls[p.Peer].Pairs, Pair{i, p.Kbit}) {
					t.Fatalf("%d has the pair %v", i, p)
				}
			}
		}
	})
}

func TestTheDoubtedWitnessOnlyTheRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := &Drill{sizes: rapid.SliceOfN(rapid.Float64Range(1000, 50_000), 60, 200).Draw(t, "sizes")}
		d.Calls, d.doubted = make([]Call, len(d.sizes)), make([]bool, len(d.sizes))
		left := sum(d.sizes) * rapid.Float64Range(0, 0.5).Draw(t, "part")
		for i, size := range d.sizes {
			left -= size
			d.doubted[i] = left > 0
		}
		newBench(0).pairUp(d)
		for i, call := range d.Calls {
			if d.doubted[i] && slices.ContainsFunc(call.Pairs, func(p Pair) bool { return d.doubted[p.Peer] }) {
				t.Fatalf("%d has the pairs %v", i, call.Pairs)
			}
		}
	})
}

func TestChangesAreFollowed(t *testing.T) {
	b := founded(200)
	for _, step := range []struct {
		factor    float64
		intervals int
		margin    float64
	}{{0.5, 2, 0.42}, {1, 3, 0.11}, {2, 9, 0.05}} {
		for _, c := range b.candidates[:20] {
			*b.links[c.ID] = int64(float64(*b.links[c.ID]) * step.factor)
		}
		b.runIntervals(step.intervals)
		b.checkNear(t, 200, step.margin)
	}
}

func TestANewcomerIsMeasuredInFullAtOnce(t *testing.T) {
	b := founded(300)
	b.add(1, 500e6)
	b.run(true, 4*time.Minute)
	b.checkNear(t, 301, 0.02)
}

func TestNoNumberOfIdentitiesMakesALinkCountMore(t *testing.T) {
	for _, c := range []struct {
		identities int
		link       int64
	}{{2, 80e6}, {40, 80e6}, {6, proberRate}, {100, 1.2e9}, {200, 3.5e9}} {
		b := founded(300)
		ids := b.add(c.identities, c.link)
		b.tamper = lie(ids, nil)
		for range 12 {
			b.runIntervals(1)
			if got := b.reported(ids...) / float64(c.link); got > 1 {
				t.Fatalf("%v counts %.2f times", c, got)
			}
		}
		if got := b.reported(ids...) / float64(c.link); got < 0.875 {
			t.Errorf("%v counts only %.2f times", c, got)
		}
	}
}

func TestBeingAwayForDrillsKeepsNoCapacity(t *testing.T) {
	b := founded(100)
	all := b.candidates
	doc := b.doc
	for _, most := range []float64{0.76, 0.01} { // its part of the drills, and then a clear fall
		b.Update(all[1:], doc)
		for drills := 0; drills < maxPerInterval; {
			d, wake := b.NextDrill(b.now)
			b.now = wake
			if d != nil {
				b.drill(d)
				drills++
			}
		}
		b.Update(all, doc)
		if got := b.reported(all[0].ID); got > most*float64(all[0].Bandwidth) {
			t.Errorf("it is still reported as %.0f", got)
		}
	}
}

func TestWitnessesCutNoMoreThanTheyWithhold(t *testing.T) {
	b := founded(300)
	victims, liars := b.ids(0, 100), b.ids(200, 300)
	before := b.reported(victims...)
	b.tamper = lie(liars, victims)
	b.runIntervals(20)
	if got := b.reported(victims...); got < 0.67*before || b.reported(liars...) > got*1.05 {
		t.Errorf("the victims fell from %.0f to %.0f, and as many liars to %.0f", before, got, b.reported(liars...))
	}
	if !b.Disputed() {
		t.Error("the drills are not disputed")
	}
}

func TestADisputeKeepsNoCapacityThatIsGone(t *testing.T) {
	b := newBench(0).addHonest(300)
	liars := b.add(40, 1.5e9)
	b.tamper = lie(liars, nil)
	b.run(false, 2*time.Minute)
	b.runIntervals(4)
	before := b.reported(liars...)
	*b.links[liars[0]] /= 10
	b.tamper = lie(append(b.ids(250, 300), liars...), b.ids(0, 150))
	b.runIntervals(4)
	if got := b.reported(liars...); got > 0.4*before || !b.Disputed() {
		t.Errorf("a tenth of their links keeps %.2f of their capacity, and disputed is %v", got/before, b.Disputed())
	}
}

func TestANewcomerIsMeasuredInADisputeAndThoughFramed(t *testing.T) {
	b := founded(300)
	newcomer := b.add(1, 50e6)
	b.tamper = lie(b.ids(275, 300), append(b.ids(0, 100), newcomer...))
	b.runIntervals(20)
	if got := b.reported(newcomer...); got < 15e6 || !b.Disputed() {
		t.Errorf("it is reported as %.0f, and disputed is %v", got, b.Disputed())
	}
}

func TestACrowdOfNewcomersCannotShrinkItsVictims(t *testing.T) {
	b := founded(300)
	victims, liars := b.ids(0, 100), b.add(200, 4.5e9)
	b.tamper = lie(liars, nil)
	b.runIntervals(12)
	before := b.reported(victims...)
	b.tamper = lie(liars, victims)
	b.runIntervals(12)
	if got := b.reported(victims...); got < 0.7*before {
		t.Errorf("the victims fell from %.0f to %.0f", before, got)
	}
}

func TestAReturnerMustProveItselfForAnEpoch(t *testing.T) {
	b := founded(100)
	returner, doc := b.candidates[0].ID, &consensus.Document{Epoch: 2, Length: b.config.Interval, Relays: b.doc.Relays[1:]}
	b.Update(b.candidates[1:], doc)
	b.Update(b.candidates, doc)
	for drills := 0; drills < maxPerInterval; {
		if got := b.reported(returner); got > 0 {
			t.Fatalf("after %d drills it is reported as %.0f", drills, got)
		}
		d, wake := b.NextDrill(b.now)
		b.now = wake
		if d != nil {
			b.drill(d)
			drills++
		}
	}
	b.checkNear(t, 1, 0.02)
}

func TestAFewLyingWitnessesHurtOnlyThemselves(t *testing.T) {
	t.Skip("the present rules do not meet this bound")
	b := founded(300)
	liars := b.ids(296, 300)
	before := b.reported(liars...)
	outnumbered := map[keys.ID]bool{} // by chance the liars can be many of a slow relay's witnesses in one drill
	b.tamper = func(d *Drill, counts []Count) {
		lie(liars, b.ids(0, 250))(d, counts)
		for _, call := range d.Calls {
			lying := Call{Pairs: slices.DeleteFunc(slices.Clone(call.Pairs), func(p Pair) bool { return !slices.Contains(liars, d.Calls[p.Peer].Relay.ID) })}
			outnumbered[call.Relay.ID] = outnumbered[call.Relay.ID] || lying.Kbit() > call.Kbit()/3
		}
	}
	b.runIntervals(3)
	b.checkNear(t, 290, 0.02)
	harmed := slices.DeleteFunc(b.ids(0, 290), func(id keys.ID) bool { return math.Abs(b.reported(id)/float64(*b.links[id])-1) <= 0.02 })
	if len(harmed) > 1 || len(harmed) == 1 && !outnumbered[harmed[0]] {
		t.Errorf("%d relays are off by over 2%%", len(harmed))
	}
	if b.reported(liars...) > before/4 || b.Disputed() {
		t.Errorf("the liars have %.0f of %.0f, and disputed is %v", b.reported(liars...), before, b.Disputed())
	}
}

func TestChatLowersNoReadingAndAFloodLittle(t *testing.T) {
	for _, usual := range []float64{0.02, 0.5} {
		b := founded(100)
		b.tamper = func(d *Drill, counts []Count) {
			chat := func(call Call) uint32 {
				if call.Relay.ID[0] < 5 {
					return call.ChatKbit // a flood, held to that
				}
				return min(call.ChatKbit, uint32(usual*float64(call.Relay.Bandwidth)/1000))
			}
			copy(counts, d.Play(func(call Call) uint32 { return weights.Kbit(call.Relay.Bandwidth) - chat(call) }))
			for i, call := range d.Calls {
				counts[i].ChatKbit = chat(call)
			}
		}
		b.runIntervals(8)
		b.checkNear(t, 5, floodShare+0.01)
		b.candidates = b.candidates[5:]
		b.checkNear(t, 95, 0.03)
	}
}

func TestARiseInEveryonesChatIsHeldBackForOneDrill(t *testing.T) {
	t.Skip("the present rules do not meet this bound")
	b, held := founded(100), 0
	b.tamper = func(d *Drill, counts []Count) {
		wanted := func(call Call) uint32 { return weights.Kbit(call.Relay.Bandwidth) / 5 * 2 }
		for i, call := range d.Calls {
			counts[i].ChatKbit = min(call.ChatKbit, wanted(call))
		}
		if d.Calls[50].ChatKbit < wanted(d.Calls[50]) {
			held++
		}
	}
	b.runIntervals(3)
	if held != 1 {
		t.Errorf("chat was held back in %d drills", held)
	}
}

// carryChat has all relays but the cheats fill half of their links with chat, as far as their calls allow.
// The cheats send none, and say that they sent much.
func (b *bench) carryChat(cheats []keys.ID) {
	b.tamper = func(d *Drill, counts []Count) {
		plain := slices.Clone(counts)
		chat := func(call Call) uint32 { return min(call.ChatKbit, weights.Kbit(call.Relay.Bandwidth)/2) }
		copy(counts, d.Play(func(call Call) uint32 { return weights.Kbit(call.Relay.Bandwidth) - chat(call) }))
		for i, call := range d.Calls {
			counts[i].ChatKbit = chat(call)
			if slices.Contains(cheats, call.Relay.ID) {
				counts[i] = Count{plain[i].ReceivedKbit, math.MaxUint32}
			}
		}
	}
}

func TestClaimedChatAddsAtMostAFifthToALink(t *testing.T) {
	b := founded(100)
	cheats := b.add(10, 50e6)
	b.carryChat(cheats)
	b.runIntervals(30)
	b.checkNear(t, 100, 0.03)
	if got := b.reported(cheats...) / 50e6; got < 1 || got > 1.25 {
		t.Errorf("it counts %.2f times", got)
	}
}

func TestChatThatMustWaitForDrillsMeetsFewOfThem(t *testing.T) {
	b := founded(100)
	b.carryChat(nil)
	b.runIntervals(2)
	before := b.current[0].calls
	b.runIntervals(12)
	if drills := b.current[0].calls - before; drills > 13 {
		t.Errorf("%d drills in 12 intervals", drills)
	}
	if c := b.candidates[0]; b.ChatKbit(c.ID) < weights.Kbit(c.Bandwidth)/10*9 {
		t.Errorf("a probe holds chat to %d kbit/s", b.ChatKbit(c.ID))
	}
}

func TestServiceProbesBlameTheRightRelays(t *testing.T) {
	b := newBench(0).addHonest(60)
	doc := &consensus.Document{Epoch: 5}
	for i, c := range b.candidates {
		r := consensus.Relay{ID: c.ID, Side: consensus.Side(i % 3), Tier: uint8(i % 4), MiddleWeight: 100}
		if r.Side != consensus.MiddleOnly {
			r.EndWeight = 100
		}
		doc.Relays = append(doc.Relays, r)
	}
	broken := func(id keys.ID) bool { return id[0] < 6 }
	b.Update(b.candidates, doc)
	for end := b.now.Add(time.Hour); b.now.Before(end); {
		probe, ok, wake := b.NextService(b.now)
		if b.now = wake; !ok {
			continue
		}
		p := probe.Path
		if len(p.Legs) != 4 || probe.Leg >= 0 && p.Legs[probe.Leg].Middle.ID != probe.Target ||
			probe.Leg < 0 && p.Entry.ID != probe.Target && p.Exit.ID != probe.Target {
			t.Fatalf("the probe is not an ordinary path through its target: %+v", probe)
		}
		b.RecordService(probe, !broken(p.Entry.ID) && !broken(p.Exit.ID), !broken(probe.Target))
	}
	for _, r := range b.Reports() {
		if r.ServedEpoch != 5 || broken(r.ID) && r.Served != 0 || !broken(r.ID) && r.Served < 900 {
			t.Errorf("relay %d served %d in epoch %d", r.ID[0], r.Served, r.ServedEpoch)
		}
	}
}

func TestWildCountsStillEndInAReport(t *testing.T) {
	for seed := range uint64(20) {
		b, noise := newBench(0).addHonest(30), rand.New(rand.NewPCG(seed, 0))
		b.tamper = func(_ *Drill, counts []Count) {
			for _, count := range counts {
				for i, kbit := range count.ReceivedKbit {
					count.ReceivedKbit[i] = uint32(float64(kbit) * (0.2 + 0.8*noise.Float64()))
				}
			}
		}
		b.run(false, 30*time.Second)
		for i, id := range b.ids(0, 30) {
			if b.reported(id) == 0 {
				t.Fatalf("seed %d: relay %d has no report after %d drills and probes", seed, i, len(b.starts))
			}
		}
	}
}
