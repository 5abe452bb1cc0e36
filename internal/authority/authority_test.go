package authority

import (
	"errors"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
	"lanternpost/internal/testkit"
)

func TestFoundingListsEveryRelayAtItsMeasuredCapacity(t *testing.T) {
	n := newNetwork(t, 4)
	boaster := n.relays[2]
	boaster.descriptor.Bandwidth *= 10
	n.start(n.members...)
	n.found()
	n.advance(3)

	first := testkit.Must(directory.DecodeSigned(testkit.Must(get(t, n.members[0].seat.Address, "/v1/consensus/1"))))
	if err := first.Header.Verify(n.charter.Authorities()); err != nil {
		t.Fatal(err)
	}
	for _, r := range n.relays[:testRelays] {
		if listed := first.Document.Lookup(r.identity.ID()); listed == nil || !r.measuredAs(listed) {
			t.Errorf("a relay of %d bit/s is listed as %+v", r.capacity.Load(), listed)
		}
	}
	// An idle log makes no blocks: one at genesis, then two an epoch. A round that times out may add an empty one.
	a := n.members[0].running.Load()
	if height, steps := a.log.Height(), int64(a.agreed.value().Step()); height > 2*steps {
		t.Errorf("%d blocks for %d entries", height, steps)
	}
}

func TestRelaysComeChangeAndGo(t *testing.T) {
	n := newNetwork(t, 4)
	// A drill is left out if its consensus is agreed late, and a busy machine is always late for the shortest epochs.
	n.charter.Epoch = config.Duration(4 * testEpoch) // which is how far apart the drills are anyway
	for _, m := range n.members {
		check(t, n.charter.Save(m.seat.Dir))
	}
	n.start(n.members...)
	n.found()
	newcomer, throttled, leaver, rekeyed := n.relays[testRelays], n.relays[11], n.relays[5], n.relays[8]
	explain := func(r *testRelay) directory.Standing {
		return testkit.Must(directory.Explain(testkit.Context(t), n.charter.Authorities(), r.identity.ID()))
	}
	if s := explain(newcomer); s.Answered != 4 || s.Known != 0 || s.Listed || !strings.Contains(s.HeldBy, "no descriptor") {
		t.Errorf("before publishing: %+v", s)
	}

	throttled.capacity.Store(3e6)
	leaver.descriptor.Leaving, rekeyed.descriptor.OnionKey = true, [32]byte{7}
	for _, r := range []*testRelay{newcomer, leaver, rekeyed} {
		n.publish(r)
	}
	n.until("the newcomer", func(doc *consensus.Document) bool { return doc.Lookup(newcomer.identity.ID()) != nil })
	if s := explain(newcomer); !s.Listed || s.Reachable != 4 || s.HeldBy != weights.HeldByGrowth || s.Weight >= s.FullWeight || s.FullAt.IsZero() {
		t.Errorf("while growing: %+v", s)
	}
	n.until("the changes", func(doc *consensus.Document) bool {
		return doc.Lookup(leaver.identity.ID()) == nil && doc.Lookup(rekeyed.identity.ID()).OnionKey == [32]byte{7} &&
			doc.Lookup(throttled.identity.ID()).CapacityKbit <= 3500
	})
}

func TestEveryPublishedPortIsTried(t *testing.T) {
	n := newNetwork(t, 4)
	broken, sound, untried := n.relays[0], n.relays[3], n.relays[6]
	addr6 := netip.MustParseAddrPort("[2001:db8::1]:443")
	for _, r := range []*testRelay{broken, sound, untried} {
		r.descriptor.Addr6 = addr6
	}
	broken.ports = map[Port]error{{"udp", addr6}: errors.New("closed"), {"tcp", broken.descriptor.Addr}: errors.New("closed")}
	untried.ports = map[Port]error{{"udp", addr6}: errors.ErrUnsupported}
	n.start(n.members...)
	n.found()
	doc := n.advance(1)
	for r, want := range map[*testRelay][]string{broken: {"TCP at 127.0.0.1:1,", "UDP at [2001:db8::1]:443"}, sound: nil, untried: nil} {
		faults := testkit.Must(directory.Explain(testkit.Context(t), n.charter.Authorities(), r.identity.ID())).Faults
		if published := doc.Lookup(r.identity.ID()).Addr6; !slices.EqualFunc(faults, want, strings.Contains) || published.IsValid() != (want == nil) {
			t.Errorf("published %v, with the faults %q; want %q", published, faults, want)
		}
	}
}

func TestStatusNamesWhyThereIsNoNetworkOrNoPath(t *testing.T) {
	n := newNetwork(t, 1)
	n.charter.SharedSubnets = false
	check(t, n.charter.Save(n.members[0].seat.Dir))
	if warnings := n.charter.Warnings(); len(warnings) != 1 || !strings.Contains(warnings[0], "--shared-subnets") {
		t.Errorf("warned of %q", warnings)
	}
	for _, r := range n.relays {
		r.descriptor.WillExit = false
	}
	n.start(n.members...)
	n.publishFounders()
	n.says(n.members[0], "relay init --exit")
	n.relays[testRelays].descriptor.WillEnter, n.relays[testRelays].descriptor.WillExit = false, true
	n.publish(n.relays[testRelays])
	testkit.Eventually(t, "the cause", func() bool { return strings.Contains(n.status(n.members[0]).NoPath, "subnets") })
}

func TestRelayThatServesOnlyProbesLosesWeight(t *testing.T) {
	n := startNetwork(t, 4)
	cheat := n.relays[11]
	weight := func(doc *consensus.Document) uint32 {
		listed := doc.Lookup(cheat.identity.ID())
		if listed == nil {
			return 0
		}
		return listed.EndWeight + listed.MiddleWeight
	}
	before := weight(n.tracker.Current())
	cheat.refuses.Store(true)
	n.until("the cut", func(doc *consensus.Document) bool { return weight(doc) < before/2 })
}

func TestDescriptorsAreChecked(t *testing.T) {
	n := newNetwork(t, 1)
	n.charter.PrivateNetwork = false
	if err := n.charter.Save(n.members[0].seat.Dir); err != nil {
		t.Fatal(err)
	}
	n.start(n.members...)
	ctx, r := testkit.Context(t), n.relays[0]
	if err := directory.Publish(ctx, n.charter.Authorities(), r.identity, r.descriptor, nil); !errors.Is(err, directory.ErrRefused) {
		t.Errorf("a loopback relay on a public network: %v", err)
	}
	post := func(body []byte) (status int) {
		_, err := fetch.Do(ctx, fetch.NewClient(nil), http.MethodPost, n.members[0].seat.Address, "/v1/descriptor", body, 1024)
		if refusal := new(fetch.Refusal); errors.As(err, &refusal) {
			return refusal.Status
		}
		return http.StatusOK
	}
	r.descriptor.Addr = netip.MustParseAddrPort("192.0.2.1:443") // the fake prober sends nothing there
	for name, body := range map[string][]byte{"empty": nil, "huge": make([]byte, 4096), "forged": r.descriptor.Sign(keys.Generate())} {
		if status := post(body); status != http.StatusBadRequest {
			t.Errorf("%s descriptor: status %d", name, status)
		}
	}

	// A relay whose clock was once a year ahead can still publish.
	future := r.descriptor
	future.Revision = uint64(time.Now().AddDate(1, 0, 0).UnixMilli())
	if status := post(future.Sign(r.identity)); status != http.StatusOK {
		t.Fatalf("status %d", status)
	}
	r.descriptor.OnionKey = [32]byte{9}
	n.publish(r)
	if held, _ := n.members[0].running.Load().registry.lookup(r.identity.ID()); held.OnionKey != r.descriptor.OnionKey {
		t.Error("the authority kept the older descriptor")
	}
}
