package reporter

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/inbox"
)

// mostFailures is how many unread streams an error names.
const mostFailures = 8

// ErrSomeUnread means that the index is up to date but for what the error names.
var ErrSomeUnread = errors.New("not everything could be read")

// Refresh brings all of the index up to date.
func (d *Desk) Refresh(ctx context.Context) error {
	for {
		if left, err := d.Look(ctx); left.Streams == 0 || err != nil && !errors.Is(err, ErrSomeUnread) {
			return err
		}
	}
}

// Look brings the index up to date, but gives large streams only a few seconds. It lists only the ranges of IDs whose digests
// differ, and opens only the streams that have changed. It goes on past a stream that cannot be read, and names that in its error.
func (d *Desk) Look(ctx context.Context) (Backlog, error) {
	d.refreshing.Lock()
	defer d.refreshing.Unlock()
	p := pass{Desk: d}
	changed, err := p.findChanged(ctx)
	if err == nil {
		err = p.readSmall(ctx, changed)
	}
	if err == nil {
		err = p.readLarge(ctx)
	}
	if err == nil {
		d.renewTakes(ctx)
	}
	d.mu.Lock()
	d.hasLooked = d.hasLooked || err == nil
	d.mu.Unlock()
	if err != nil || p.failures == nil {
		return p.left, err
	} else if more := len(p.failures) - mostFailures; more > 0 {
		p.failures = append(p.failures[:mostFailures], fmt.Errorf("%d more streams could not be read", more))
	}
	return p.left, fmt.Errorf("%w%.0w", errors.Join(p.failures...), ErrSomeUnread)
}

// findChanged returns the streams to read, the latest first, and drops those that have gone.
func (p *pass) findChanged(ctx context.Context) (changed []inbox.Stream, _ error) {
	d := p.Desk
	theirs, err := d.Remote.Digests(ctx)
	if errors.Is(err, inbox.ErrForbidden) {
		return nil, errors.New("the inbox runs an earlier release, so ask its operator to upgrade it")
	} else if err != nil {
		return nil, err
	}
	d.shareMasthead(ctx)
	d.regrowWords()
	var ours inbox.Digests
	for _, source := range d.known() {
		if ours.Add(source.Stream); source.Stale {
			ours[source.Stream.ID[0]].Streams = -1 << 30
		}
	}
	var differs [len(ours)]bool
	for i := range ours {
		differs[i] = ours[i] != theirs[i]
	}
	listed, err := d.list(ctx, &theirs, &differs)
	if err != nil {
		return nil, err
	} else if err := d.followNotes(ctx, listed, differs[inbox.NotesStream[0]]); err != nil {
		p.failures = append(p.failures, fmt.Errorf("your colleagues' notes: %w", err))
	}

	known := d.known()
	for id, source := range known {
		if _, there := listed[id]; differs[id[0]] && !there {
			delete(d.failing, id)
			d.change(func() {
				d.hasDropped = d.hasDropped || source.Words != ""
				if delete(d.index.Sources, id); time.Now().After(source.Stream.Expires) { // until then the inbox may only be hiding it
					delete(d.index.Private, id)
				}
			})
		} else if source.Stale && !there {
			changed = append(changed, source.Stream)
		}
	}
	for id, stream := range listed {
		if source := known[id]; id != inbox.NotesStream && (source == nil || source.Stale || inbox.StreamSum(source.Stream) != inbox.StreamSum(stream)) {
			changed = append(changed, stream)
		}
	}
	slices.SortFunc(changed, latestFirst)
	return changed, nil
}

func (d *Desk) known() map[inbox.StreamID]*Source {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Clone(d.index.Sources)
}

// followNotes reads the notes if their stream has changed. The index has that stream too, so that the digests agree.
func (d *Desk) followNotes(ctx context.Context, listed map[inbox.StreamID]inbox.Stream, wasListed bool) error {
	stream, there := listed[inbox.NotesStream]
	known := d.Source(inbox.NotesStream)
	if !wasListed || !there && known == nil || there && known != nil && !known.Stale && inbox.StreamSum(known.Stream) == inbox.StreamSum(stream) {
		return nil
	}
	err := d.ReadNotes(ctx)
	if there {
		d.store(&Source{Stream: stream, Stale: err != nil})
	}
	return err
}

// list returns the streams whose IDs start with the wanted bytes. Neighbours share a call.
func (d *Desk) list(ctx context.Context, digests *inbox.Digests, wanted *[256]bool) (map[inbox.StreamID]inbox.Stream, error) {
	const span = 8 // first bytes, so that 32 calls list all
	var mu sync.Mutex
	listed := map[inbox.StreamID]inbox.Stream{}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(streamsAtOnce)
	for start := 0; start < len(wanted); start += span {
		first := slices.Index(wanted[start:start+span], true)
		if first < 0 {
			continue
		}
		first, last, count := start+first, start+span-1, 0
		for !wanted[last] {
			last--
		}
		for _, digest := range digests[first : last+1] {
			count += digest.Streams
		}
		calls.Go(func() error {
			for after := lastBefore(first); count > 0; {
				page, err := d.Remote.Streams(ctx, after, count+1)
				if len(page) == 0 {
					return err
				}
				mu.Lock()
				for _, stream := range page {
					if wanted[stream.ID[0]] {
						listed[stream.ID] = stream
					}
				}
				mu.Unlock()
				if after = page[len(page)-1].ID; int(after[0]) > last {
					break
				}
			}
			return nil
		})
	}
	return listed, calls.Wait()
}

// lastBefore returns the greatest ID below all that start with a byte.
func lastBefore(first int) (id inbox.StreamID) {
	if first > 0 {
		copy(id[:], slices.Repeat([]byte{0xff}, len(id)))
		id[0] = byte(first - 1)
	}
	return id
}

// markStale has a stream read again. The caller holds the lock.
func (d *Desk) markStale(id inbox.StreamID) {
	if known := d.index.Sources[id]; known != nil {
		stale := *known
		stale.Stale, d.index.Sources[id] = true, &stale
	}
}
