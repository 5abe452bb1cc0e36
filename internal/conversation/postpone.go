package conversation

import (
	"context"
	"errors"

	"lanternpost/internal/conversation/folder"
	"lanternpost/internal/message"
)

const (
	// mostPostponed replies wait for their files before a text waits too.
	mostPostponed = 4 * MaxFiles
	// filesInARow are opened and handed over between two looks for a text.
	filesInARow = 32
)

// turnInPlace returns the turn at saving files, if those replies are to be handed over in their places, and otherwise nil.
func (b *batch) turnInPlace(wanted []*arrival) (done func()) {
	var files heft
	for _, reply := range wanted {
		if reply.File != nil {
			files.add(reply.File.Size)
		}
	}
	if len(wanted) == 0 || b.later.queue != nil || files > 0 && !b.mayWait || !files.isSlight() {
		return nil
	}
	b.mayWait = b.mayWait && files == 0
	return b.turnIfFree()
}

// turnIfFree returns nil if the turn at saving files cannot be had at once. A wait for it meets any failure again.
func (r *reader) turnIfFree() (done func()) {
	now, cancel := context.WithCancel(context.Background())
	cancel()
	done, _ = r.TakeTurn(now, downloadJob)
	return done
}

func (b *batch) isPostponed(reply *arrival) bool {
	return b.chosen == nil && b.book.standings[placeOf(reply.print())] != unseen
}

// postpone lets the state pass a reply while its file is fetched. The book says so in the same write, so that any later call finds the reply again.
func (b *batch) postpone(_ context.Context, reply *arrival, _ error) error {
	if !reply.again {
		b.book.set(bookEntry{name: placeOf(reply.print()), standing: postponed})
	}
	d := b.later
	if d.queue == nil {
		if d.endTurn = b.turnIfFree(); d.endTurn != nil {
			d.turn.ended = make(chan struct{})
			close(d.turn.ended)
		} else {
			d.run(&d.turn, func() (err error) { d.endTurn, err = b.TakeTurn(d.ctx, downloadJob); return err })
		}
	}
	d.add(*reply)
	_ = b.startDownloads() // takeNews meets a failure again, behind the texts
	return nil
}

func (b *batch) endPostponement(reply *arrival) {
	switch place := placeOf(reply.print()); {
	case !reply.withdrawn, reply.Withdrawn && !reply.passed: // the second has come with a mark, which shows a restore
		b.book.set(bookEntry{name: place, standing: unseen})
	case !reply.untaken: // which only ends those
		b.book.set(bookEntry{name: place, standing: sought})
	}
}

// startDownloads starts all that are queued, if the call has the turn.
func (r *reader) startDownloads() error {
	d := r.later
	if d.folder == nil && d.turn.hasEnded() {
		if d.turn.err != nil {
			return d.turn.err
		}
		opened, err := folder.Open(r.Into)
		if err = errors.Join(err, (&batch{reader: r}).refresh()); err != nil { // the call that had the turn may have saved some
			return err
		}
		d.folder = opened
	}
	for b := (&batch{reader: r, line: d.line, folder: d.folder}); d.folder != nil && d.started < len(d.queue); {
		next := d.queue[d.started]
		d.start(b.downloadOf(&next.arrival, d.inTurn(next, r.progressOf(&next.arrival), r.Moved)))
	}
	return nil
}

// takeNews deals with what has happened beside the texts, and does not wait. No reply of the line may be received and not yet handled.
func (r *reader) takeNews(ctx context.Context) error {
	if err := r.later.storeConfirmed(); err != nil {
		return err
	} else if err := r.startDownloads(); err != nil {
		return err
	}
	return r.handOverFetched(ctx)
}

// handOverFetched hands over the oldest postponed replies, as far as their downloads have ended.
func (r *reader) handOverFetched(ctx context.Context) error {
	d := r.later
	var replies []*arrival
	for _, next := range d.queue[:min(d.started, filesInARow)] {
		if !next.hasEnded() || replies != nil && next.held.Size > message.SmallFile {
			break
		}
		replies = append(replies, &next.arrival)
	}
	if replies == nil {
		return nil
	}
	b, handled := &batch{reader: r, line: d.line, folder: d.folder}, 0
	failure := b.identifyAll(replies)
	for failure == nil && handled < len(replies) {
		if failure = b.takeFetched(ctx, replies[handled], d.queue[handled].err); failure == nil {
			handled++
		}
	}
	record := func(_ context.Context, _ []*arrival, note func(*Conversation)) error {
		return storeNoting(d.line, note, (*Conversation).Advance)
	}
	err := b.end(ctx, replies[:handled], failure, keeper{record, d.confirm})
	if err == nil {
		d.drop(handled)
	}
	return err
}

// awaitDownloads hands over postponed replies until no more than some are left.
func (r *reader) awaitDownloads(ctx context.Context, left int) error {
	return r.takeNewsWhile(ctx, func() bool { return len(r.later.queue) > left })
}

// finishDownloads also waits until the inbox has heard of them.
func (r *reader) finishDownloads(ctx context.Context) error {
	return r.takeNewsWhile(ctx, r.later.isBusy)
}

func (r *reader) takeNewsWhile(ctx context.Context, busy func() bool) (err error) {
	for err == nil && busy() {
		if err = r.later.awaitNews(ctx); err == nil {
			err = r.takeNews(ctx)
		}
	}
	return err
}
