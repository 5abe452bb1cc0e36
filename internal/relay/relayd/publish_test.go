package relayd

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// An authority may have lost it, and may sign nothing new until it hears from the relay.
func TestARelayRepeatsItsDescriptorListedOrNot(t *testing.T) {
	t.Parallel()
	identity := keys.Generate()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	posts := map[string]chan []byte{}
	for name, lines := range map[string][]consensus.Relay{"listed": {{ID: identity.ID()}}, "unlisted": nil} {
		posted := make(chan []byte, 100)
		posts[name] = posted
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			posted <- body
		}))
		t.Cleanup(server.Close)
		tracker := testkit.Must(directory.NewTracker(directory.TrackerConfig{Authorities: []consensus.Authority{{Address: server.Listener.Addr().String()}}}))
		doc := &consensus.Document{Epoch: 1, Start: time.Now(), Length: time.Second, Relays: lines}
		testkit.Must(0, tracker.Offer(directory.Signed{Header: consensus.SignedHeader{Header: doc.Header()}, Document: doc}))
		p := newPublisher(identity, tracker, nil, slog.New(slog.DiscardHandler))
		p.want(announcement{bound: netip.MustParseAddrPort("127.0.0.1:1"), bandwidth: 1e6})
		running.Go(func() { p.run(t.Context()) })
	}
	for name, posted := range posts {
		testkit.Eventually(t, "a repeat when "+name, func() bool { return len(posted) >= 2 })
		if !bytes.Equal(<-posted, <-posted) {
			t.Errorf("when %s, the repeat is a new revision, which every vote would carry", name)
		}
	}
}

func TestARelayTellsOfAnotherProcessWithItsIdentityUntilThatStops(t *testing.T) {
	identity := keys.Generate()
	var mu sync.Mutex
	var held []byte
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		offered, _ := io.ReadAll(r.Body)
		if old, err := directory.OpenDescriptor(held); err == nil && old.Revision > testkit.Must(directory.OpenDescriptor(offered)).Revision {
			w.WriteHeader(http.StatusConflict)
			_, _ = w.Write(held)
		} else {
			held = offered
		}
	}))
	defer server.Close()
	tracker := testkit.Must(directory.NewTracker(directory.TrackerConfig{Authorities: []consensus.Authority{{Address: server.Listener.Addr().String()}}}))
	p := newPublisher(identity, tracker, nil, slog.New(slog.DiscardHandler))
	own := p.describe(announcement{bandwidth: 1e6}, netip.MustParseAddrPort("127.0.0.1:1"))
	twin := own
	twin.Addr, twin.Revision = netip.MustParseAddrPort("127.0.0.1:2"), own.Revision+1
	repeatFinds := func(want int) {
		t.Helper()
		if err := p.repeat(t.Context(), own); err != nil || len(p.twinProblems()) != want {
			t.Fatalf("got %v, and the problems %q", err, p.twinProblems())
		}
	}
	repeatFinds(0)
	testkit.Must(0, directory.Publish(t.Context(), tracker.Authorities(), identity, twin, nil))
	repeatFinds(1)
	repeatFinds(1)
	repeatFinds(0)
}
