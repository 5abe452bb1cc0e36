package authority

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/internal/base/fields"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
	"lanternpost/internal/message"
)

const (
	prekeyTimeout = 5 * time.Second
	prekeyFetches = 64 // at once
)

// collectPrekeys keeps asking each destination for an inbox's prekey, for the next vote.
func (a *authority) collectPrekeys(ctx context.Context, dial fetch.Dial) {
	var reloaded <-chan struct{}
	for wait := time.Duration(0); pause(ctx, wait, reloaded); {
		var destinations []string
		destinations, reloaded = a.destinations.watch()
		destinations = plainDestinations(destinations)
		offered := make([][]byte, len(destinations))
		var fetching errgroup.Group
		fetching.SetLimit(prekeyFetches)
		for i, destination := range destinations {
			fetching.Go(func() error {
				prekey, err := a.inboxes.fetchPrekey(ctx, dial, destination, a.log.Now())
				a.logger.Debug("asked for a prekey", "destination", destination, "error", err)
				offered[i] = prekey
				return nil
			})
		}
		_ = fetching.Wait()
		a.prekeys.set(offersOf(destinations, offered))

		wait = time.Second // the first vote may come at any moment
		if doc := a.tracker.Current(); doc != nil {
			wait = min(max(wait, doc.Length/8), 5*time.Minute)
		}
	}
}

// offers is what a vote says of the inboxes.
type offers struct {
	prekeys   [][]byte
	additions fields.List
}

// offersOf takes each destination's prekey, or nil. Those that come first in the charter are listed first.
func offersOf(destinations []string, offered [][]byte) (o offers) {
	var roomy []string
	for i, prekey := range offered {
		if message.SaysRoomy(prekey) {
			roomy = append(roomy, destinations[i])
		}
	}
	o.prekeys, o.additions = consensus.AboutInboxes(slices.DeleteFunc(offered, func(prekey []byte) bool { return prekey == nil }), roomy)
	return o
}

func (f *inboxFinder) fetchPrekey(ctx context.Context, dial fetch.Dial, destination string, now time.Time) ([]byte, error) {
	if time.Now().Before(f.of(destination).until) {
		return nil, errNoInbox
	}
	ctx, cancel := context.WithTimeout(ctx, prekeyTimeout)
	defer cancel()
	conn, err := dial(ctx, "tcp", destination)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	prekey, err := message.FetchPrekey(conn, now)
	f.note(destination, err == nil)
	return prekey, err
}
