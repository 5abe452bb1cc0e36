package reporter

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/inbox"
)

const (
	// A stream of up to smallBytes is read at once if it has no file. The others take turns.
	smallBytes = 32 << 10
	// lookTime is the default of [Desk.LookTime], within which turnsInLook turns follow each other.
	lookTime, turnsInLook = 4 * time.Second, 4
	// longAtOnce bounds the pages of texts that are in memory and on the line.
	longAtOnce = 4
)

// pass is one look's reading of the streams that have changed.
type pass struct {
	*Desk
	mu       sync.Mutex
	large    []inbox.Stream
	failures []error
	left     Backlog
}

// failure is why a large stream with some sum could not be read whole.
type failure struct {
	sum   uint64
	tries int
	cause error
}

// Backlog counts the streams that a look has not read to their ends.
type Backlog struct {
	Streams  int
	Unlisted int // those among them that are not yet known to hold a tip for the reporter
}

// readSmall reads those that need no call of their own for their messages, and sets the others aside.
func (p *pass) readSmall(ctx context.Context, streams []inbox.Stream) error {
	streams = slices.DeleteFunc(streams, func(s inbox.Stream) bool {
		isLarge := s.Bytes-s.ReplyBytes > smallBytes
		if isLarge {
			p.large = append(p.large, s)
		}
		return isLarge
	})
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(streamsAtOnce)
	for batch := range slices.Chunk(streams, min(inbox.MaxStarts, len(streams)/streamsAtOnce+1)) {
		calls.Go(func() error { return p.readStarts(ctx, batch) })
	}
	return calls.Wait()
}

func (p *pass) readStarts(ctx context.Context, batch []inbox.Stream) error {
	ids := make([]inbox.StreamID, len(batch))
	for i, stream := range batch {
		ids[i] = stream.ID
	}
	starts, err := p.Remote.Starts(ctx, ids)
	if err != nil {
		return err
	}
	var sources []*Source
	for i, stream := range batch {
		if int64(len(starts[i])) != stream.Messages || slices.ContainsFunc(starts[i], func(m inbox.Message) bool { return m.Attachment != nil }) {
			p.mu.Lock()
			p.large = append(p.large, stream)
			p.mu.Unlock()
			continue
		}
		t := p.Thread(stream.ID)
		var history History
		for _, m := range starts[i] {
			t.addTip(ctx, &history, m)
		}
		sources = append(sources, p.finish(ctx, t, stream, history, nil))
	}
	if ctx.Err() == nil {
		p.store(sources...)
	}
	return ctx.Err()
}

// readLarge gives the others a turn each while there is time, so that none keeps a new tip waiting.
func (p *pass) readLarge(ctx context.Context) error {
	var calls errgroup.Group
	calls.SetLimit(longAtOnce)
	end, turn := time.Now().Add(p.LookTime), p.LookTime/turnsInLook
	if len(p.large) <= longAtOnce {
		turn = p.LookTime
	}
	for i, stream := range p.inTurn() {
		calls.Go(func() error {
			if (i < longAtOnce || time.Now().Before(end)) && ctx.Err() == nil {
				p.giveTurn(ctx, stream, turn)
			} else {
				p.leave(stream)
			}
			return nil
		})
	}
	_ = calls.Wait() // none fails
	return ctx.Err()
}

func (p *pass) giveTurn(ctx context.Context, stream inbox.Stream, turn time.Duration) {
	t := p.Thread(stream.ID)
	history, progress := t.readOn(ctx, stream, time.Now().Add(turn))
	source := p.finish(ctx, t, stream, history, progress)
	if ctx.Err() != nil {
		return
	}
	p.store(source)
	p.mu.Lock()
	tries := p.failing[stream.ID].tries
	if delete(p.failing, stream.ID); source.Stale && !source.IsUnfinished() && history.Unread != nil {
		p.failing[stream.ID] = failure{inbox.StreamSum(stream), tries + 1, history.Unread}
	}
	p.mu.Unlock()
	if source.IsUnfinished() {
		p.leave(stream)
	}
}

// leave counts a stream as backlog, unless all that is left of it has been tried.
func (p *pass) leave(stream inbox.Stream) {
	known := p.Source(stream.ID)
	p.mu.Lock()
	defer p.mu.Unlock()
	if failed, has := p.failing[stream.ID]; has && failed.sum == inbox.StreamSum(stream) {
		if known == nil || !known.Own {
			p.failures = append(p.failures, fmt.Errorf("stream %s: %w", stream.ID, failed.cause))
		}
	} else if p.left.Streams++; !known.IsUnfinished() || known.Tips == 0 || inbox.StreamSum(known.Stream) != inbox.StreamSum(stream) {
		p.left.Unlisted++
	}
}

// inTurn puts those first that have had the fewest turns, and those last that have only failed. Among them it takes the latest and the smallest
// by turns, so that a flood would have to be both later and smaller than a tip to hold that up.
func (p *pass) inTurn() (order []inbox.Stream) {
	latest, smallest := slices.Clone(p.large), slices.Clone(p.large)
	slices.SortFunc(latest, latestFirst)
	slices.SortFunc(smallest, func(a, b inbox.Stream) int { return cmp.Compare(a.Bytes, b.Bytes) })
	turns := map[inbox.StreamID]int{}
	for i := range latest {
		for _, stream := range []inbox.Stream{latest[i], smallest[i]} {
			if _, has := turns[stream.ID]; has {
				continue
			} else if turns[stream.ID], order = 0, append(order, stream); p.Source(stream.ID).IsUnfinished() {
				turns[stream.ID] = 1 + p.Source(stream.ID).Progress.Turns
			} else if failed, has := p.failing[stream.ID]; has && failed.sum == inbox.StreamSum(stream) {
				turns[stream.ID] = math.MaxInt/2 + failed.tries
			}
		}
	}
	slices.SortStableFunc(order, func(a, b inbox.Stream) int { return cmp.Compare(turns[a.ID], turns[b.ID]) })
	return order
}

func latestFirst(a, b inbox.Stream) int {
	return cmp.Or(b.Active.Compare(a.Active), cmp.Compare(b.Newest, a.Newest))
}

// finish adds the replies and the notes to a stream's tips.
func (p *pass) finish(ctx context.Context, t *Thread, stream inbox.Stream, history History, progress *progress) *Source {
	t.addAnswers(ctx, &history, stream.ReplyBytes != 0)
	source := t.sourceOf(stream, history, progress)
	if !source.Own && history.Unread != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.failures = append(p.failures, fmt.Errorf("stream %s: %w", stream.ID, history.Unread))
	}
	return source
}

// store keeps the marks of what was read. A source that could not be read stays as it was.
func (d *Desk) store(sources ...*Source) {
	d.changeIf(func() (changed bool) {
		for _, source := range sources {
			id := source.Stream.ID
			if !slices.EqualFunc(source.notes, d.board.about[id], isSameNote) { // some have come or gone meanwhile
				source.Stale = true
			}
			source.notes = nil
			switch known := d.index.Sources[id]; {
			case known == nil:
			case source.isSameFailure(known):
				continue
			case source.Stale && known.Own && !source.Own && !source.IsUnfinished():
				*source = *known
				source.Stale, source.Progress = true, nil
			default:
				d.hasDropped = d.hasDropped || source.lacksSomeOf(known)
				source.Reading, source.Own = known.Reading, source.Own || known.Own && source.IsUnfinished()
			}
			d.index.Sources[id], changed = source, true
			d.wordBytes += len(source.Words)
		}
		d.boundWords()
		return changed
	})
}

// isSameFailure keeps damage that lasts from counting as a change.
func (s *Source) isSameFailure(known *Source) bool {
	return s.Stale && known.Stale && !s.IsUnfinished() && !known.IsUnfinished() && s.Mark == known.Mark && inbox.StreamSum(s.Stream) == inbox.StreamSum(known.Stream)
}

// lacksSomeOf reports whether something has been deleted since.
func (s *Source) lacksSomeOf(known *Source) bool {
	news := slices.Sorted(slices.Values(s.News))
	return s.Stream.Bytes < known.Stream.Bytes || slices.ContainsFunc(known.News, func(name string) bool {
		_, has := slices.BinarySearch(news, name)
		return !has
	})
}
