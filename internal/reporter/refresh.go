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

// Refresh brings the index up to date. It lists only the ranges of IDs whose digests differ, and opens only the streams
// that have changed. It goes on past a stream that cannot be read, and names that in its error.
func (d *Desk) Refresh(ctx context.Context) error {
	d.refreshing.Lock()
	defer d.refreshing.Unlock()
	theirs, err := d.Remote.Digests(ctx)
	if errors.Is(err, inbox.ErrForbidden) {
		return errors.New("the inbox runs an earlier release, so ask its operator to upgrade it")
	} else if err != nil {
		return err
	}
	d.shareMasthead(ctx)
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
		return err
	}
	unnoted := d.followNotes(ctx, listed, differs[inbox.NotesStream[0]])

	var changed []inbox.Stream
	known := d.known()
	for id, source := range known {
		if _, there := listed[id]; differs[id[0]] && !there {
			d.change(func() {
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
	slices.SortFunc(changed, func(a, b inbox.Stream) int { return b.Active.Compare(a.Active) })
	return d.readAll(ctx, changed, unnoted)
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

// readAll reads some streams into the index.
func (d *Desk) readAll(ctx context.Context, streams []inbox.Stream, unnoted error) error {
	var mu sync.Mutex
	var failures []error
	if unnoted != nil {
		failures = append(failures, fmt.Errorf("your colleagues' notes: %w", unnoted))
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(streamsAtOnce)
	for batch := range slices.Chunk(streams, min(inbox.MaxStarts, len(streams)/streamsAtOnce+1)) {
		calls.Go(func() error {
			ids, sources := make([]inbox.StreamID, len(batch)), make([]*Source, len(batch))
			for i, stream := range batch {
				ids[i] = stream.ID
			}
			starts, err := d.Remote.Starts(ctx, ids)
			if err != nil {
				return err
			}
			d.noting.RLock() // or a note that comes meanwhile would be missed
			defer d.noting.RUnlock()
			for i, stream := range batch {
				t := d.Thread(stream.ID)
				history := t.historyOf(ctx, stream, starts[i])
				if sources[i] = t.sourceOf(stream, history); !sources[i].Own && history.Unread != nil {
					mu.Lock()
					failures = append(failures, fmt.Errorf("stream %s: %w", stream.ID, history.Unread))
					mu.Unlock()
				}
			}
			if ctx.Err() == nil {
				d.store(sources...)
			}
			return ctx.Err()
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	} else if failures == nil {
		return nil
	} else if more := len(failures) - mostFailures; more > 0 {
		failures = append(failures[:mostFailures], fmt.Errorf("%d more streams could not be read", more))
	}
	return fmt.Errorf("%w%.0w", errors.Join(failures...), ErrSomeUnread)
}

// store keeps the marks of what was read. A source that could not be read stays as it was.
func (d *Desk) store(sources ...*Source) {
	sources = slices.DeleteFunc(sources, func(s *Source) bool { // damage that lasts is no change
		known := d.Source(s.Stream.ID)
		return known != nil && known.Stale && s.Stale && inbox.StreamSum(known.Stream) == inbox.StreamSum(s.Stream) && known.Mark == s.Mark
	})
	if len(sources) == 0 {
		return
	}
	d.change(func() {
		for _, source := range sources {
			if known := d.index.Sources[source.Stream.ID]; known != nil && source.Stale && known.Own && !source.Own {
				*source = *known
				source.Stale = true
			} else if known != nil {
				source.Reading = known.Reading
			}
			d.index.Sources[source.Stream.ID] = source
		}
	})
}

// markStale has a stream read again. The caller holds the lock.
func (d *Desk) markStale(id inbox.StreamID) {
	if known := d.index.Sources[id]; known != nil {
		stale := *known
		stale.Stale, d.index.Sources[id] = true, &stale
	}
}
