package survey

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

const proberRate = 1e9

// bench is a survey, and the relays that it probes.
type bench struct {
	*Survey
	now        time.Time
	candidates []weights.Candidate
	links      map[keys.ID]*int64 // capacities, which identities may share
	noise      *rand.Rand         // if set, readings are anywhere up to the truth
	starts     map[keys.ID][]time.Time
}

func newBench(rank int) *bench {
	config := Config{Bandwidth: proberRate, Interval: 10 * time.Minute, ProbeLength: time.Second, Rank: rank, Authorities: 4}
	return &bench{
		Survey: New(config, rand.New(rand.NewPCG(uint64(rank), 1))), now: time.Unix(1_800_000_000, 0),
		links: map[keys.ID]*int64{}, starts: map[keys.ID][]time.Time{},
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

func (b *bench) run(doc *consensus.Document, d time.Duration) {
	b.Update(b.candidates, doc)
	for end := b.now.Add(d); ; {
		batch, wake := b.NextBatch(b.now)
		if len(batch) == 0 {
			if b.now = wake; !wake.Before(end) {
				b.now = end
				return
			}
			continue
		}
		sharing := map[*int64]int64{}
		for _, c := range batch {
			sharing[b.links[c.ID]]++
			b.starts[c.ID] = append(b.starts[c.ID], b.now)
		}
		rates, total := make([]int64, len(batch)), int64(1)
		for i, c := range batch {
			rates[i] = *b.links[c.ID] / sharing[b.links[c.ID]]
			total += rates[i]
		}
		for i := range rates {
			rates[i] = rates[i] * min(total, proberRate) / total
			if b.noise != nil {
				rates[i] = 1 + b.noise.Int64N(rates[i])
			}
		}
		b.RecordBatch(batch, rates)
	}
}

func (b *bench) reported(ids ...keys.ID) (total int64) {
	for _, r := range b.Reports() {
		if slices.Contains(ids, r.ID) {
			total += int64(r.CapacityKbit) * 1000
		}
	}
	return total
}

func (b *bench) checkExact(t *testing.T) {
	t.Helper()
	for _, r := range b.Reports() {
		if int64(r.CapacityKbit)*1000 != *b.links[r.ID] {
			t.Fatalf("a link of %d is reported as %d kbit/s", *b.links[r.ID], r.CapacityKbit)
		}
	}
}

var running = &consensus.Document{Epoch: 1}

func TestASmallNetworkIsMeasuredInSeconds(t *testing.T) {
	b := newBench(0).addHonest(60)
	b.run(nil, 5*time.Second)
	b.checkExact(t)
}

func TestWildReadingsStillEndInAReport(t *testing.T) {
	for seed := range uint64(20) {
		for _, doc := range []*consensus.Document{nil, running} {
			b := newBench(0).addHonest(30)
			b.noise = rand.New(rand.NewPCG(seed, 0))
			b.run(doc, 30*time.Second)
			for _, r := range b.Reports() {
				if r.CapacityKbit == 0 || doc == nil && len(b.starts[r.ID]) > maxLooks {
					t.Fatalf("seed %d: reported %d kbit/s after %d probes", seed, r.CapacityKbit, len(b.starts[r.ID]))
				}
			}
		}
	}
}

func TestAuthoritiesNeverProbeARelayAtTheSameTime(t *testing.T) {
	starts := map[keys.ID][]time.Time{}
	for rank := range 4 {
		b := newBench(rank).addHonest(200)
		b.run(nil, time.Minute)
		b.run(running, time.Hour)
		for id, times := range b.starts {
			if starts[id] = append(starts[id], times...); len(times) != 7 {
				t.Fatalf("%d probes in a founding and six intervals", len(times))
			}
		}
	}
	for _, times := range starts {
		slices.SortFunc(times, time.Time.Compare)
		for i := range times[1:] {
			if gap := times[i+1].Sub(times[i]); gap < time.Second {
				t.Fatalf("two probes are %v apart", gap)
			}
		}
	}
}

func TestNewcomersThatOverfillTheProberAreMeasuredExactly(t *testing.T) {
	b := newBench(0).addHonest(200)
	b.run(running, 30*time.Minute)
	b.checkExact(t)
}

func TestChangesAreFollowed(t *testing.T) {
	b := newBench(0).addHonest(100)
	b.run(nil, time.Minute)
	for _, factor := range []float64{0.25, 4} {
		for _, c := range b.candidates[:30] {
			*b.links[c.ID] = int64(float64(*b.links[c.ID]) * factor)
		}
		b.run(running, 21*time.Minute)
		b.checkExact(t)
	}
}

func TestNewcomersOnOneLinkNeverGain(t *testing.T) {
	b := newBench(0).addHonest(300)
	b.run(nil, time.Minute)
	ids := b.add(40, 80e6)
	for range 400 { // long enough for the group to lapse several times
		if b.run(running, time.Minute); b.reported(ids...) > 80e6 {
			t.Fatalf("a link of 80 Mbit/s is reported as %d", b.reported(ids...))
		}
	}
	if b.reported(ids...) < 70e6 {
		t.Errorf("in the end it is reported as %d", b.reported(ids...))
	}
}

func TestIdentitiesThatJoinOneByOneAreFoundOut(t *testing.T) {
	b := newBench(0).addHonest(300)
	b.run(nil, time.Minute)
	var ids []keys.ID
	for range 4 {
		ids = append(ids, b.add(1, 80e6)...)
		b.links[ids[len(ids)-1]] = b.links[ids[0]]
		b.run(running, 30*time.Minute)
	}
	if b.run(running, 8*time.Hour); b.reported(ids...) > 80e6 {
		t.Errorf("a link of 80 Mbit/s is reported as %d", b.reported(ids...))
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
