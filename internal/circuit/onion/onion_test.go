package onion

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/testkit"
	_ "lanternpost/internal/testkit/seeded"
	"lanternpost/internal/transport/cell"
)

// newRelay's keys depend on seed alone, so that a fuzzer's inputs keep their meaning.
func newRelay(seed byte) *Responder {
	return &Responder{keys.ID{seed}, []crypt.Pair{crypt.NewPair(crypt.Secret{1: seed, 2: 1}), crypt.NewPair(crypt.Secret{1: seed, 2: 2})}}
}

var middle, exit = newRelay(1), newRelay(2)

// build is one leg's build, as far as the exit's reading of it.
type build struct {
	*Circuit
	create         []byte
	pending        Pending
	order          Order
	join           Join
	told           Request
	atMiddle, last Answer
}

func newBuild(t rapid.TB, r Request, j Join) (b build) {
	var failures [4]error
	b.Circuit = testkit.Must(Start(exit.ID, exit.Keys[1].Public, r))
	b.create, b.pending, failures[0] = b.Create(middle.ID, middle.Keys[0].Public, Terms{Epoch: r.Epoch}, j)
	b.order, b.atMiddle, failures[1] = middle.OpenCreate(b.create)
	b.join, failures[2] = ParseJoin(b.order.Join)
	b.told, b.last, failures[3] = exit.OpenJoin(&b.join)
	if failures != [4]error{} {
		t.Fatalf("the build failed: %v", failures)
	}
	return b
}

var sample = Request{Epoch: 3, Destination: "inbox.example:443"}

func TestBuildTellsEachRelayItsPart(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := Request{
			Epoch:       rapid.Uint64().Draw(t, "epoch"),
			Destination: "inbox.example" + rapid.StringN(0, -1, MaxDestination-13).Draw(t, "destination"),
		}
		j := Join{
			Leg:   Leg{rapid.Uint8Range(0, MaxLegs-1).Draw(t, "slot"), rapid.Uint16().Draw(t, "generation")},
			Share: rapid.Uint16().Draw(t, "share"), Again: rapid.Bool().Draw(t, "again"), Moved: rapid.Bool().Draw(t, "moved"),
			Test: rapid.Bool().Draw(t, "test"),
		}
		b := newBuild(t, r, j)
		if b.order.Exit != exit.ID || b.order.Epoch != r.Epoch || b.join.Leg != j.Leg || b.join.Share != j.Share || b.join.Again != j.Again || b.join.Moved != j.Moved || b.join.Test != j.Test || IsRepair(b.create) != j.Again {
			t.Fatalf("the middle was told %+v", b.join)
		}
		if b.told.Destination != r.Destination || b.told.Epoch != r.Epoch || !b.told.Admits(&b.join) {
			t.Fatalf("the exit was told %+v", b.told)
		}
		if len(b.create) != CreateSize || bytes.Contains(b.create, exit.ID[:]) || bytes.Contains(b.order.Join, []byte("inbox.example")) {
			t.Fatal("the entry or the middle can read more than its part")
		}
		verdict := Verdict{Code: reason.Code(rapid.Byte().Draw(t, "code")), Header: rapid.SliceOfN(rapid.Byte(), 1, MaxHeader).Draw(t, "header")}
		for pending, answer := range map[*Pending]Answer{&b.pending: b.atMiddle, &b.Exit: b.last} {
			reply, sealed, _ := answer.Seal(verdict)
			if got, opened, err := pending.Open(reply); err != nil || !IsReplySize(len(reply)) || opened != sealed || !reflect.DeepEqual(got, verdict) {
				t.Fatalf("a reply of %d bytes said %+v, %v", len(reply), got, err)
			}
		}
	})
}

func TestMiddleCannotChangeOrReuseAToken(t *testing.T) {
	b := newBuild(t, sample, Join{Leg: Leg{1, 1}, Share: 200})
	for place := range JoinSize {
		changed := bytes.Clone(b.order.Join)
		changed[place] ^= 1
		if j, err := ParseJoin(changed); err == nil {
			if told, _, err := exit.OpenJoin(&j); err == nil && told.Admits(&j) {
				t.Errorf("a change to byte %d was admitted", place)
			}
		}
	}
	if other := newBuild(t, sample, Join{Leg: Leg{1, 1}, Share: 200}); other.told.Admits(&b.join) {
		t.Error("another circuit admitted the token")
	}
}

func TestBuildIsBoundToItsRelayAndRole(t *testing.T) {
	b := newBuild(t, sample, Join{})
	if _, _, err := (&Responder{keys.ID{9}, middle.Keys}).OpenCreate(b.create); err == nil {
		t.Error("a relay that copied the onion key opened the build")
	}
	if _, _, err := exit.open("middle", b.join.hello); err == nil {
		t.Error("an exit's hello passed for a middle's")
	}
	if _, err := Start(exit.ID, exit.Keys[0].Public, Request{Destination: strings.Repeat("a", MaxDestination+1)}); err == nil {
		t.Error("an overlong destination was cut short")
	}
}

func TestReplayedBuildGetsNewKeys(t *testing.T) {
	b, seen := newBuild(t, sample, Join{}), map[crypt.Secret]bool{}
	for range 5 {
		_, atMiddle, _ := middle.OpenCreate(b.create)
		_, atExit, _ := exit.OpenJoin(&b.join)
		for _, answer := range []Answer{atMiddle, atExit} {
			_, made, _ := answer.Seal(Verdict{})
			seen[made.Forward], seen[made.Backward] = true, true
		}
	}
	if len(seen) != 20 {
		t.Errorf("only %d of 20 keys differ", len(seen))
	}
}

func TestLayerOpensOnceAndOnlyUnchanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var pool cell.Pool
		secret, text := crypt.NewSecret(), rapid.SliceOfN(rapid.Byte(), 0, cell.MaxBody-LayerSize).Draw(t, "text")
		sealer, opener, c := NewSealer(secret), NewOpener(secret), pool.New(cell.Data, 0).Append(text...)
		sealer.Seal(c)
		changed, renamed, repeated := pool.Clone(c), pool.Clone(c), pool.Clone(c)
		changed.Body()[rapid.IntRange(0, c.Len()-1).Draw(t, "place")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		renamed.Kind = cell.Notice
		for _, forged := range []*cell.Cell{changed, renamed} {
			if authentic, first := opener.Open(forged); authentic || first {
				t.Fatal("a forged cell opened")
			}
		}
		if authentic, first := opener.Open(c); !authentic || !first || !bytes.Equal(c.Body(), text) {
			t.Fatal("the cell did not open")
		}
		if authentic, first := opener.Open(repeated); !authentic || first {
			t.Fatal("a copy passed for the first")
		}
	})
}

func TestSealerStopsBeforeItsCounterWraps(t *testing.T) {
	var pool cell.Pool
	for early, sealer := range map[bool]Sealer{false: NewSealer(crypt.Secret{}), true: new(Request).earlySealer()} {
		sealer.counter = sealer.last - 2
		for i := range 5 {
			c := pool.New(cell.Data, 0)
			if sealed := sealer.Seal(c); sealed != (i < 2) || sealed && IsEarly(c) != early {
				t.Errorf("early %v, cell %d: sealed %v", early, i, sealed)
			}
		}
	}
}

func FuzzBuildMessages(f *testing.F) {
	b := newBuild(f, sample, Join{})
	f.Add(b.create)
	f.Add(b.order.Join)
	f.Add((&Extend{Create: b.create}).Encode())
	f.Add(Verdict{Code: reason.StaleEpoch, RetryAfter: time.Second, Header: []byte("header")}.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		if x, err := ParseExtend(body); err == nil && (x.Slot >= MaxLegs || !reflect.DeepEqual(testkit.Must(ParseExtend(x.Encode())), x)) {
			t.Fatal("an Extend encodes differently")
		}
		if v, err := ParseVerdict(body); err == nil && !reflect.DeepEqual(testkit.Must(ParseVerdict(v.Encode())), v) {
			t.Fatal("a verdict encodes differently")
		}
		if j, err := ParseJoin(body); err == nil {
			if told, _, err := exit.OpenJoin(&j); j.Slot >= MaxLegs || err == nil && told.Destination != sample.Destination {
				t.Fatal("a forged Join opened")
			}
		}
		if order, _, err := middle.OpenCreate(body); err == nil && order.Exit != exit.ID {
			t.Fatal("a forged Create opened")
		}
	})
}

// Anyone can seal any text to a relay, so what lies under the seal is hostile too.
func FuzzSealedBuilds(f *testing.F) {
	f.Add([]byte{})
	f.Add(bytes.Repeat([]byte{0xff}, CreateSize))
	f.Fuzz(func(t *testing.T, text []byte) {
		seal := func(role string, to *Responder, size int) []byte {
			padded := append(bytes.Clone(text), make([]byte, size)...)[:size-noiseSize]
			return testkit.Must(crypt.Initiate(prologue(role, to.ID), nil, to.Keys[0].Public).Write(nil, padded))
		}
		if order, _, err := middle.OpenCreate(append([]byte{0}, seal("middle", middle, CreateSize-1)...)); err == nil && len(order.Join) < JoinSize-shortBy {
			t.Fatalf("a Join of %d bytes, %v", len(order.Join), err)
		}
		if told, _, err := exit.OpenJoin(&Join{hello: seal("exit", exit, helloSize)}); err == nil && len(told.Destination) > MaxDestination {
			t.Fatalf("a destination of %d bytes, %v", len(told.Destination), err)
		}
	})
}

func TestShortBuildsHaveOneSizeAndCarryAnyDestination(t *testing.T) {
	sizes := map[int]int{}
	for length := range MaxDestination + 1 {
		request := Request{Destination: strings.Repeat("a", length), Short: true}
		b := newBuild(t, request, Join{})
		if b.told.Destination != request.Destination {
			t.Fatalf("the exit was told %q", b.told.Destination)
		}
		sizes[len(b.create)]++
	}
	if len(sizes) != 2 || sizes[CreateSize] != MaxDestination-ShortDestination {
		t.Errorf("destinations by the size of their build: %v", sizes)
	}
}
