package authority

import (
	"context"
	"log/slog"
	"net"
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
		offered := a.inboxes.collect(ctx, dial, plainDestinations(destinations), a.log.Now, a.logger)
		a.tracker.OfferStems(offered.lasting)
		a.prekeys.set(offered)

		wait = time.Second // the first vote may come at any moment
		if doc := a.tracker.Current(); doc != nil {
			wait = untilNextRound(a.log.Now(), doc.Length)
		}
	}
}

// untilNextRound has all authorities ask at the same moments, since a short prekey needs a quorum that holds the same one.
// No whole number of rounds makes an hour, or an inbox would renew its prekey in the midst of one.
func untilNextRound(now time.Time, epoch time.Duration) time.Duration {
	period := min(max(time.Second, epoch/8), 5*time.Minute) * 29 / 30
	return now.Truncate(period).Add(period).Sub(now)
}

// offers is what a vote says of the inboxes.
type offers struct {
	prekeys   [][]byte
	additions fields.List
	lasting   [][]byte // which the additions have in short
}

// collect asks each destination for its prekey. Those that come first in the charter are listed whole, and the
// others are asked for a lasting one, which an earlier release does not have.
func (f *inboxFinder) collect(ctx context.Context, dial fetch.Dial, destinations []string, now func() time.Time, logger *slog.Logger) (o offers) {
	askEach := func(destinations []string, ask func(destination string) ([]byte, error)) [][]byte {
		offered := make([][]byte, len(destinations))
		var fetching errgroup.Group
		fetching.SetLimit(prekeyFetches)
		for i, destination := range destinations {
			fetching.Go(func() (err error) {
				offered[i], err = ask(destination)
				logger.Debug("asked for a prekey", "destination", destination, "error", err)
				return nil
			})
		}
		_ = fetching.Wait()
		return offered
	}
	var prekeys [][]byte
	var inboxes, roomy []string
	for i, prekey := range askEach(destinations, func(d string) ([]byte, error) { return f.fetchPrekey(ctx, dial, d, now()) }) {
		if prekey != nil {
			prekeys, inboxes = append(prekeys, prekey), append(inboxes, destinations[i])
		}
		if message.SaysRoomy(prekey) {
			roomy = append(roomy, destinations[i])
		}
	}
	first := consensus.WholePrekeys(len(prekeys))
	whole := slices.Clone(prekeys[:first])
	for i, prekey := range askEach(inboxes[first:], func(d string) ([]byte, error) {
		return askAt(ctx, dial, d, func(conn net.Conn) ([]byte, error) { return message.FetchLastingPrekey(conn, now()) })
	}) {
		if prekey != nil {
			o.lasting = append(o.lasting, prekey)
		} else {
			whole = append(whole, prekeys[first+i])
		}
	}
	o.prekeys, o.additions = consensus.AboutInboxes(whole, o.lasting, roomy)
	return o
}

func (f *inboxFinder) fetchPrekey(ctx context.Context, dial fetch.Dial, destination string, now time.Time) ([]byte, error) {
	if time.Now().Before(f.of(destination).until) {
		return nil, errNoInbox
	}
	return askAt(ctx, dial, destination, func(conn net.Conn) ([]byte, error) {
		prekey, err := message.FetchPrekey(conn, now)
		f.note(destination, err == nil)
		return prekey, err
	})
}

func askAt(ctx context.Context, dial fetch.Dial, destination string, ask func(net.Conn) ([]byte, error)) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, prekeyTimeout)
	defer cancel()
	conn, err := dial(ctx, "tcp", destination)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	return ask(conn)
}
