package consensus

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/keys"
	_ "lanternpost/internal/testkit/seeded"
)

func randomKey(rng *rand.Rand) (key [32]byte) {
	for i := range key {
		key[i] = byte(rng.Uint32())
	}
	return key
}

// randomRelay makes an entry with IPv6 and a family, which is the longest usual line.
func randomRelay(rng *rand.Rand) Relay {
	raw, kbit := randomKey(rng), 1000<<rng.IntN(10)+rng.Uint32N(1000)
	r := Relay{
		ID: randomKey(rng), OnionKey: randomKey(rng), Side: Entry, Tier: uint8(rng.IntN(MaxTiers)), Family: 1 + rng.Uint32N(2000),
		Addr:         netip.AddrPortFrom(netip.AddrFrom4([4]byte(raw[:])), 9001),
		Addr6:        netip.AddrPortFrom(netip.AddrFrom16([16]byte(raw[4:])), 9001),
		CapacityKbit: kbit, EndWeight: kbit / 2, MiddleWeight: kbit / 2,
	}
	r.Subnet = SubnetOf(r.Addr.Addr())
	return r
}

// vary gives a relay one of the less usual forms.
func vary(r *Relay, rng *rand.Rand) {
	switch rng.IntN(8) {
	case 0:
		r.Addr, r.Addr6 = netip.AddrPortFrom(netip.MustParseAddr("2001:db8::1"), 443), netip.AddrPort{}
	case 1:
		r.Addr = netip.AddrPortFrom(r.Addr.Addr(), uint16(rng.Uint32()))
	case 2:
		r.Family, r.Subnet = 0, 0
	case 3:
		r.Family, r.Subnet = rng.Uint32(), rng.Uint32()
	case 4:
		r.Side, r.EndWeight = MiddleOnly, 0
	case 5:
		r.OnionKey = randomKey(rng)
	case 6:
		r.CapacityKbit, r.MiddleWeight = MaxWeight, rng.Uint32N(MaxWeight)
	}
}

func document(relays []Relay) *Document {
	relays = append([]Relay{}, relays...)
	SortRelays(relays)
	return &Document{
		Epoch: 7, Start: time.UnixMilli(1_800_000_000_123).UTC(), Length: 2 * time.Second, Parent: Hash{1},
		Destinations: []string{"inbox.example:443"}, TierShares: TierSharesOf(relays), Relays: relays,
	}
}

func successor(parent *Document, relays []Relay) *Document {
	d := document(relays)
	d.Epoch, d.Start, d.Parent = parent.Epoch+1, parent.Start.Add(parent.Length), parent.Hash()
	return d
}

func randomRelays(rng *rand.Rand, n int) (relays []Relay) {
	for range n {
		relays = append(relays, randomRelay(rng))
	}
	return relays
}

func TestDocumentsAndDifferencesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		relays := randomRelays(rng, rng.IntN(30))
		for i := range relays {
			vary(&relays[i], rng)
		}
		base := document(relays)
		decoded, err := Decode(base.Encode())
		if err != nil || !reflect.DeepEqual(decoded.Relays, base.Relays) || decoded.Header() != base.Header() || base.Header().Body != sha256.Sum256(base.Encode()) {
			t.Fatalf("decoding changed the document: %v", err)
		}
		relays = append(relays[:rng.IntN(len(relays)+1)], randomRelays(rng, rng.IntN(5))...)
		for i := range relays {
			vary(&relays[i], rng)
		}
		target := successor(base, relays)
		applied, err := ApplyDiff(base, Diff(base, target))
		if err != nil || !reflect.DeepEqual(applied.Relays, target.Relays) || applied.Hash() != target.Hash() {
			t.Fatalf("the difference gave another document: %v", err)
		}
		if _, err := ApplyDiff(target, Diff(base, target)); !errors.Is(err, ErrWrongBase) {
			t.Fatalf("the wrong base gave %v", err)
		}
	})
}

func TestATrailLeadsFromItsBaseToAnyLaterDocument(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		all := randomRelays(rng, 30)
		some := func() (listed []Relay) { // relays leave and return
			for i := range all {
				if vary(&all[i], rng); rng.IntN(5) > 0 {
					listed = append(listed, all[i])
				}
			}
			return listed
		}
		base := document(some())
		for step, trail, last := 0, TrailOf(base), base; step < 6; step++ {
			next := successor(last, some())
			trail, last = trail.Follow(last, next), next
			if applied, err := ApplyDiff(base, trail.Diff(next)); err != nil || applied.Hash() != next.Hash() {
				t.Fatalf("step %d gave another document: %v", step, err)
			}
		}
	})
}

func TestSizesAtFullScale(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	relays := randomRelays(rng, 6000)
	base := document(relays)
	if size := len(base.Encode()) + MaxSignedHeaderSize; size > 600_000 {
		t.Errorf("the first download is %d bytes", size)
	}
	// A bad hour: every weight moves, 1% of relays are replaced, and a week's share of keys rotate.
	for i := range relays {
		relays[i].EndWeight += relays[i].EndWeight * rng.Uint32N(5) / 100
		relays[i].MiddleWeight -= relays[i].MiddleWeight * rng.Uint32N(5) / 100
	}
	copy(relays, randomRelays(rng, 60))
	for i := range 6000 / 168 {
		relays[100+i].OnionKey = randomKey(rng)
	}
	if size := len(Diff(base, successor(base, relays))) + MaxSignedHeaderSize; size > 30_000 {
		t.Errorf("the difference is %d bytes", size)
	}
}

func TestAFullDocumentIsSmallInMemory(t *testing.T) {
	encoded := document(randomRelays(rand.New(rand.NewPCG(1, 2)), 6000)).Encode()
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before := heap()
	d, err := Decode(encoded)
	if err != nil {
		t.Fatal(err)
	}
	d.Pools()
	used := heap() - before
	runtime.KeepAlive(d)
	runtime.KeepAlive(encoded)
	if t.Logf("%d bytes with its pools", used); used > 2<<20 {
		t.Error("over 2 MiB")
	}
}

func TestDamageIsRefused(t *testing.T) {
	d := document(randomRelays(rand.New(rand.NewPCG(1, 2)), 3))
	encoded := d.Encode()
	for size := range encoded {
		if _, err := Decode(encoded[:size]); !errors.Is(err, ErrMalformed) {
			t.Fatalf("the first %d bytes gave %v", size, err)
		}
	}
	for name, damage := range map[string]func(*Document){
		"order":       func(d *Document) { slices.Reverse(d.Relays) },
		"repeat":      func(d *Document) { d.Relays[1].ID = d.Relays[0].ID },
		"tier":        func(d *Document) { d.Relays[0].Tier = MaxTiers },
		"side":        func(d *Document) { d.Relays[0].Side = MiddleOnly },
		"weight":      func(d *Document) { d.Relays[0].EndWeight = MaxWeight + 1 },
		"shares":      func(d *Document) { d.TierShares = []uint16{1, 1, 1, 997} },
		"length":      func(d *Document) { d.Length = 0 },
		"destination": func(d *Document) { d.Destinations = []string{"inbox.example"} },
	} {
		bad := document(d.Relays)
		damage(bad)
		if _, err := Decode(bad.Encode()); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestLookups(t *testing.T) {
	relays := randomRelays(rand.New(rand.NewPCG(1, 2)), 20)
	for i := range relays {
		relays[i].ID = keys.FromSeed([32]byte{byte(i)}).ID()
	}
	d := document(relays)
	for _, r := range relays {
		if *d.Lookup(r.ID) != r {
			t.Fatalf("found the wrong relay for %v", r.ID)
		}
	}
	if d.Lookup(keys.ID{1}) != nil {
		t.Error("found a relay that is not listed")
	}
}

func TestPoolsGiveEachRelayExactlyItsWeight(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := &Document{}
		for _, weight := range rapid.SliceOfN(rapid.Uint32Range(0, 300), 0, 20).Draw(t, "weights") {
			d.Relays = append(d.Relays, Relay{Side: Exit, EndWeight: weight})
		}
		points := make([]uint32, len(d.Relays))
		for point := range d.Pools().Exits.Total() {
			points[d.Pools().Exits.At(point).Index]++
		}
		for i, r := range d.Relays {
			if points[i] != r.EndWeight {
				t.Fatalf("a weight of %d has %d points", r.EndWeight, points[i])
			}
		}
	})
}

func TestAllows(t *testing.T) {
	d := &Document{Destinations: []string{"Inbox.Example:443", "192.0.2.0/24:*", "[2001:db8::1]:80", "*:7"}}
	for destination, want := range map[string]bool{
		"inbox.example:443": true, "INBOX.EXAMPLE.:443": true, "inbox.example:80": false, "x.inbox.example:443": false,
		"192.0.2.9:1": true, "[::ffff:192.0.2.9]:1": true, "192.0.3.9:1": false, "192.0.2.0/24:1": false,
		"[2001:db8:0::1]:80": true, "[2001:db8::2]:80": false, "other.example:7": true, ":7": false, "inbox.example": false,
	} {
		if d.Allows(destination) != want {
			t.Errorf("Allows(%q) is %v", destination, !want)
		}
	}
}

// withTail gives a document one of each optional part.
func withTail(d *Document) *Document {
	d.Prekeys, d.Features, d.Additions = [][]byte{{1}}, 5, d.Additions.With(1, "x")
	d.Handovers = []Handover{{RosterOf(3, []Authority{{Address: "a:1"}}), make([]byte, signatureSize)}}
	d.Relays[0].Features, d.Relays[0].Additions = 4, d.Additions
	d.StandInSeed, d.Relays[0].StandInWeight = [32]byte{6}, 7000
	return d
}

func FuzzDecode(f *testing.F) {
	f.Add(withTail(document(randomRelays(rand.New(rand.NewPCG(1, 2)), 1))).Encode())
	f.Add(document(randomRelays(rand.New(rand.NewPCG(1, 2)), 3)).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if d, err := Decode(data); err == nil {
			d.Pools()
			if again, err := Decode(d.Encode()); err != nil || !bytes.Equal(again.Encode(), d.Encode()) {
				t.Fatalf("an accepted document does not round-trip: %v", err)
			}
		}
	})
}

func FuzzApplyDiff(f *testing.F) {
	relays := randomRelays(rand.New(rand.NewPCG(1, 2)), 5)
	base := withTail(document(relays[:4]))
	relays[1].EndWeight++
	f.Add(Diff(base, withTail(successor(base, relays[1:]))))
	f.Fuzz(func(t *testing.T, data []byte) {
		if d, err := ApplyDiff(base, data); err == nil {
			if _, err := Decode(d.Encode()); err != nil {
				t.Fatalf("a difference made an invalid document: %v", err)
			}
		}
	})
}
