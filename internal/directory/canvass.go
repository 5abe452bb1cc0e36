package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/directory/consensus"
)

const (
	// witnesses is how many entries must have nothing newer before a client believes it.
	witnesses = 3
	// othersTried is how many entries one canvass asks, beside the client's own and those for restricted networks.
	othersTried = 8
	// stagger is how long an entry is waited for before the next is asked too. It
	// allows for a turn to TLS. One whose answer has begun gets up to downloadStagger.
	stagger, downloadStagger = 2 * time.Second, 20 * time.Second
	// After longSleep, one first entry in two hundred has left, so it is waited for only two slow round trips.
	// A client on a slower line then shows its address to one more entry.
	longSleep, staggerAfterSleep = 6 * time.Hour, 700 * time.Millisecond
)

// downloadTime is how long an answer of some length is waited for, before a second entry is asked too.
func downloadTime(length int64) time.Duration {
	const slowLine = 16_000 // bytes a second
	return min(stagger+time.Duration(length)*time.Second/slowLine, downloadStagger)
}

// askEntries is a client's fetch. It asks its own entry, and others only where
// that is not enough. It goes to the authorities only if it was given no entries.
func (f *follower) askEntries(ctx context.Context, hold time.Duration) error {
	if !f.lacking() {
		err := f.askOwnEntry(ctx, hold)
		if !errors.Is(err, errUnprovedTime) && !f.lacking() {
			return err
		}
	}
	c := f.canvass(ctx, f.candidates())
	if len(f.cfg.Entries) == 0 && !c.satisfied && c.timely < witnesses && ctx.Err() == nil {
		f.exposed.Do(func() {
			f.cfg.Logger.Warn("the network file names no entries, so an authority will see this device's address, and when it connects; " +
				"ask the file's publisher for one from `lanternpost network-file`")
		})
		c.err = f.askAuthorities(ctx, hold)
		c.heard = c.heard || c.err == nil || errors.Is(c.err, errNothingNewer)
	}
	// With too few authorities up, nobody can prove the time, and this clock is all there is.
	for _, u := range c.unproved {
		if f.lacking() {
			c.err = f.keep(u)
		}
	}
	if c.heard && ctx.Err() == nil {
		f.canvassedAt.Store(new(f.Now()))
	}
	return c.err
}

// askOwnEntry asks others too if the consensus runs out while the answer trickles in.
func (f *follower) askOwnEntry(ctx context.Context, hold time.Duration) error {
	asking, cancel := context.WithCancel(ctx)
	var helping sync.WaitGroup
	helped := false
	help := func(wait time.Duration) {
		for sleep(asking, wait) == nil && !f.lacking() {
			wait = stagger
		}
		if asking.Err() != nil {
			return
		}
		own := f.cfg.KeptEntries()
		others := slices.DeleteFunc(f.candidates(), func(entry consensus.Relay) bool { return slices.Contains(own, entry.ID) })
		if helped = f.canvass(asking, others).satisfied; helped {
			cancel()
		}
	}
	began := func(length int64) { helping.Go(func() { help(downloadTime(length)) }) }
	r := f.query(asking, entrySource{f.Tracker, nil}, query{have: f.epoch, hold: hold, patience: f.patience(), began: began})
	cancel()
	if helping.Wait(); helped {
		return nil
	}
	return f.take(ctx, r)
}

// candidates returns whom to ask: the entries that know the client already, and
// then a few others. Those serve the directory alone, and have no part in the
// choice of the client's own entry.
func (f *follower) candidates() (entries []consensus.Relay) {
	for _, id := range f.cfg.KeptEntries() {
		if listed := f.Lookup(id); listed != nil && listed.Side == consensus.Entry {
			entries = append(entries, *listed)
		}
	}
	if f.moved.Swap(false) {
		f.others = nil
	}
	if len(f.others) < othersTried {
		f.others = distinct(append(f.others, f.shuffleOthers()...))
	}
	return distinct(slices.Concat(entries, pick(f.others, 2, 1), pick(f.others, othersTried, 2)))
}

// shuffleOthers mixes the network file's entries with some from the consensus that
// is held, since either may be the more recent.
func (f *follower) shuffleOthers() []consensus.Relay {
	others := slices.Clone(f.cfg.Entries)
	if doc := f.Current(); doc != nil {
		others = append(others, StartingEntries(doc, f.random)...)
	}
	f.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}

// sameCall matches an entry at the same address. One that has moved is asked at both, since nothing says which is the newer.
func sameCall(entry *consensus.Relay) func(consensus.Relay) bool {
	return func(other consensus.Relay) bool { return other.ID == entry.ID && other.Addr == entry.Addr }
}

func distinct(entries []consensus.Relay) (unique []consensus.Relay) {
	for _, entry := range entries {
		if !slices.ContainsFunc(unique, sameCall(&entry)) {
			unique = append(unique, entry)
		}
	}
	return unique
}

// canvassed is what a canvass found.
type canvassed struct {
	err       error // as for take
	satisfied bool  // the client has the consensus in force, and knows the time
	heard     bool  // some entry gave a sound update
	timely    int   // how many did, with the right time
	unproved  []update
	answered  []keys.ID // each is one witness, at however many addresses
}

// canvassPatience grows while no first consensus comes, since a new tunnel and link take four round trips, of seconds on some lines.
// For a later one that would only let a silent entry hold the client back.
func (f *follower) canvassPatience() time.Duration {
	const longest = 45 * time.Second
	if f.Current() != nil {
		return max(f.patience(), 2*stagger)
	}
	return max(f.patience(), clamp(time.Since(f.since)/2, 2*stagger, longest))
}

// canvass asks entries in turn, until one has the consensus in force or enough have
// answered. One entry could otherwise choose the weights that a client draws from,
// out of a week of consensuses.
func (f *follower) canvass(ctx context.Context, entries []consensus.Relay) (c canvassed) {
	if len(entries) == 0 {
		return c
	}
	asking, cancel := context.WithCancel(ctx)
	var queries sync.WaitGroup
	defer queries.Wait()
	defer cancel()
	replies, began := make(chan reply, len(entries)), make(chan int64, len(entries))
	q := query{have: f.epoch, base: f.view.Load().holding(f.epoch).document(), patience: f.canvassPatience(), began: func(length int64) { began <- length }}
	unasked, next := entries, time.NewTimer(stagger)
	defer next.Stop()
	askNext := func() {
		next.Reset(stagger)
		if len(unasked) > 0 {
			from := entrySource{f.Tracker, &unasked[0]}
			unasked = unasked[1:]
			queries.Go(func() { replies <- f.query(asking, from, q) })
		}
	}

	var failure error
	var coming int64 // bytes of the answers that have begun, which share the client's line
	askNext()
	if doc := f.Current(); doc != nil && f.Now().Sub(doc.Start) > longSleep {
		next.Reset(staggerAfterSleep)
	}
	for awaited := len(entries); awaited > 0; {
		select {
		case <-next.C:
			if len(unasked) == 0 && c.heard {
				return c // the rest are too slow
			}
			askNext()
		case length := <-began:
			coming += length
			next.Reset(downloadTime(coming))
		case r := <-replies:
			awaited--
			if err := f.tally(ctx, r, &c); err != nil && (failure == nil || r.err == nil || errors.Is(err, reason.Version)) {
				failure = err // a refused consensus or another version says more than a silence
			}
			if c.satisfied || c.timely+len(c.unproved) == witnesses {
				return c
			}
			askNext()
		case <-ctx.Done():
			return canvassed{err: ctx.Err()}
		}
	}
	if !c.heard {
		c.err = fmt.Errorf("no entry gave a consensus: %w", cmp.Or(failure, errStalled))
	}
	return c
}

// tally takes one reply. It returns an error, and passes over that entry from now on, if the reply was of no use.
func (f *follower) tally(ctx context.Context, r reply, c *canvassed) error {
	entry := r.from.(entrySource).entry
	if slices.Contains(c.answered, entry.ID) {
		return nil
	}
	switch err := f.take(ctx, r); {
	case err == nil, errors.Is(err, errNothingNewer):
		c.err, c.heard, c.satisfied = err, true, !f.lacking()
		c.timely++
	case errors.Is(err, errUnprovedTime):
		c.heard, c.unproved = true, append(c.unproved, r.update)
		if c.timely == 0 {
			c.err = err
		}
	default:
		f.others = slices.DeleteFunc(f.others, sameCall(entry))
		return err
	}
	c.answered = append(c.answered, entry.ID)
	return nil
}
