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
