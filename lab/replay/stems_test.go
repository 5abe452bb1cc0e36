package replay

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/directory"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
	"lanternpost/lab/scenario"
	"lanternpost/lab/scenario/generate"
)

func TestANewClientSoonHasEveryPrekeyFromItsEntry(t *testing.T) {
	const inboxes = 430
	s := testkit.Must(generate.Network(generate.Params{Seed: 1, Relays: 12, MedianMbit: 200, Load: 1, Duration: time.Second, Clients: 1, Destinations: 1, Authorities: 1}))
	inWorld(t, Config{Scenario: s, Seed: 1}, func(t *testing.T, w *world) {
		post := newPost(w)
		w.destination = func(ctx context.Context, h *host) { post.services[h.index].run(ctx) }
		w.council = newCouncil(w)
		w.council.collectPrekeys(inboxes - 1)
		w.council.found()
		for _, i := range append(s.OfKind(scenario.Authority), s.OfKind(scenario.Relay)...) {
			w.hosts[i].start()
		}
		time.Sleep(2 * bootTime)

		var tracker *directory.Tracker
		cfg := w.council.phoneConfig()
		machine := w.network.AddHost(w.topology.Add(10, s.OfKind(scenario.Client)[0]), netip.MustParseAddr("11.0.0.1"))
		*rig.Of(&cfg) = rig.Hooks{Socket: machine.ListenUDP(port), NoTunnel: true, OnTracker: func(t *directory.Tracker) { tracker = t }}
		defer testkit.Must(lanternpost.New(cfg)).Close()
		began := time.Now()
		for len(tracker.Prekeys()) < inboxes && time.Since(began) < 10*time.Second {
			time.Sleep(10 * time.Millisecond)
		}
		if t.Log("it took", time.Since(began)); len(tracker.Prekeys()) != inboxes {
			t.Errorf("it has %d", len(tracker.Prekeys()))
		}
	})
}
