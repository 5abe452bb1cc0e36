package authority

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestEveryOneOfHundredsOfInboxesHasItsPrekeyListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const earlier = "inbox400.example:7400"
		var destinations []string
		servers, ids := map[string]*message.Server{}, map[string]keys.ID{}
		for i := range 430 {
			destination, identity := fmt.Sprintf("inbox%d.example:7400", i), keys.Generate()
			destinations, ids[destination] = append(destinations, destination), identity.ID()
			servers[destination] = testkit.Must(message.NewServer(identity, time.Now))
			defer servers[destination].Close()
		}
		dial := func(_ context.Context, _, destination string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				if request := make([]byte, 8); destination != earlier {
					_, _ = servers[destination].Accept(far)
				} else if n, _ := far.Read(request); n == 1 {
					_, _ = far.Write(testkit.Must(servers[destination].Prekey()))
				}
			}()
			return near, nil
		}
		var finder inboxFinder
		collect := func() offers {
			return finder.collect(t.Context(), dial, destinations, time.Now, slog.New(slog.DiscardHandler))
		}
		yesterday := collect()
		time.Sleep(24 * time.Hour)
		today := collect()

		tracker := directory.Fixed(&consensus.Document{Prekeys: today.prekeys, Additions: today.additions})
		tracker.OfferStems(yesterday.lasting)
		for _, destination := range destinations {
			if message.PrekeyFor(tracker.Prekeys(), ids[destination], destination, time.Now()) == nil {
				t.Fatalf("%s has no prekey", destination)
			}
		}
		if len(today.prekeys) != 1 || len(today.additions) > 50_000 {
			t.Errorf("a document has %d whole prekeys, and %d bytes of additions", len(today.prekeys), len(today.additions))
		}
	})
}

func TestAuthoritiesAskTogetherAndNotAsAPrekeyIsRenewed(t *testing.T) {
	next := func(now time.Time) time.Time { return now.Add(untilNextRound(now, time.Hour)) }
	round := next(time.Unix(1e9, 0))
	if early, late := next(round.Add(time.Second)), next(round.Add(4*time.Minute)); !early.Equal(late) {
		t.Errorf("one asks at %v, and another at %v", early, late)
	}
	if wait := untilNextRound(round.Add(time.Hour-time.Minute), time.Hour); wait < 2*time.Minute {
		t.Errorf("a round comes %v after a prekey's hour", wait-time.Minute)
	}
}
