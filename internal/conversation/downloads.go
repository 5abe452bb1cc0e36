package conversation

import (
	"context"
	"slices"
	"sync"

	"lanternpost/internal/conversation/folder"
	"lanternpost/internal/message"
)

// A download takes one of filesAtOnce places for each placeSize of its file, and at most a third of them. So the next is under way as one ends.
const placeSize = 24 << 10

// task is some work on another goroutine.
type task struct {
	ended chan struct{} // nil until it starts
	err   error
}

func (t *task) hasEnded() bool {
	select {
	case <-t.ended:
		return true
	default:
		return false
	}
}

// fetch is a postponed reply. Its arrival belongs to its task while that runs.
type fetch struct {
	arrival
	task
	knownAs []message.Print
}

// downloads is what a reader has under way beside its line: files, and the word to the inbox that it has them.
// Only the reader's goroutine uses its fields. Its tasks touch neither the book nor the conversation's file.
type downloads struct {
	line    Line
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	turn    task // the wait for the turn at saving files, which lasts until the queue is empty
	endTurn func()
	folder  *folder.Folder // nil without that turn

	queue     []*fetch // oldest first, or nil
	started   int
	names     map[message.Print]bool // of the queued replies, and of their places
	places    chan struct{}
	admitted  chan struct{} // is closed once the last that has started has its places
	lastLarge *task

	confirming []*confirming  // oldest first
	due        []Confirmation // for the next of those
}

// confirming tells the inbox of some replies.
type confirming struct {
	task
	told []Confirmation
}

func newDownloads(ctx context.Context, l Line) *downloads {
	d := &downloads{line: l, names: map[message.Print]bool{}, places: make(chan struct{}, filesAtOnce), admitted: make(chan struct{})}
	d.ctx, d.stop = context.WithCancel(ctx)
	close(d.admitted)
	return d
}

func (d *downloads) run(t *task, work func() error) {
	ended := make(chan struct{})
	t.ended = ended
	d.running.Go(func() { t.err = work(); close(ended) })
}

// add queues a reply, unless it is queued. After a loss one can come both as passed and as new.
func (d *downloads) add(reply arrival) {
	place := placeOf(reply.print())
	if d.names[place] {
		return
	}
	d.names[place], d.names[reply.name] = true, true
	d.queue = append(d.queue, &fetch{arrival: reply, knownAs: []message.Print{place, reply.name}})
}

// start runs the download of the first that has not started, once there is room.
func (d *downloads) start(download func(context.Context) error) {
	next, ahead, admitted := d.queue[d.started], d.admitted, make(chan struct{})
	wanted := int(min(1+next.held.Size/placeSize, filesAtOnce/3))
	d.started, d.admitted = d.started+1, admitted
	d.run(&next.task, func() error {
		<-ahead
		for range wanted {
			d.places <- struct{}{}
		}
		close(admitted)
		err := d.ctx.Err()
		if err == nil {
			err = download(d.ctx)
		}
		for range wanted {
			<-d.places
		}
		return err
	})
}

// inTurn has only one large file at a time tell of its progress.
func (d *downloads) inTurn(next *fetch, progress func(done int64), moved func()) func(done int64) {
	ahead, size := d.lastLarge, next.held.Size
	if size <= message.SmallFile {
		return progress
	}
	d.lastLarge = &next.task
	return func(done int64) {
		if ahead == nil || ahead.hasEnded() || done == size {
			progress(done)
		} else {
			moved()
		}
	}
}

// drop follows the handing over of the oldest few.
func (d *downloads) drop(count int) {
	for _, handled := range d.queue[:count] {
		for _, name := range handled.knownAs {
			delete(d.names, name)
		}
	}
	if d.queue, d.started = slices.Delete(d.queue, 0, count), d.started-count; len(d.queue) == 0 {
		d.endTurn()
		d.queue, d.turn, d.endTurn, d.folder, d.lastLarge = nil, task{}, nil, nil, nil
	}
}

// confirm has the inbox told, without a wait, that the source has some replies' content.
// Such words gather while one is under way, unless the last download has ended and they are all that is left to wait for.
func (d *downloads) confirm(_ context.Context, due []Confirmation) error {
	const mostAtOnce = 3
	isLast := d.queue != nil && d.queue[len(d.queue)-1].hasEnded() && len(d.confirming) < mostAtOnce
	if d.due = append(d.due, due...); d.due != nil && (len(d.confirming) == 0 || isLast) {
		next := &confirming{told: d.due}
		d.due, d.confirming = nil, append(d.confirming, next)
		d.run(&next.task, func() error { _, err := confirm(d.ctx, d.line, next.told); return err })
	}
	return nil
}

// oldestWord returns the first that is confirming, or else a task that never ends.
func (d *downloads) oldestWord() *confirming {
	if len(d.confirming) == 0 {
		return new(confirming)
	}
	return d.confirming[0]
}

// storeConfirmed stores what the inbox has heard, and tells it the rest.
func (d *downloads) storeConfirmed() error {
	oldest := d.oldestWord()
	if !oldest.hasEnded() {
		return nil
	}
	if d.confirming = d.confirming[1:]; oldest.err != nil {
		d.due, d.confirming = nil, nil // the next call tells it
		return oldest.err
	} else if err := storeConfirmed(d.line, oldest.told); err != nil {
		return err
	}
	return d.confirm(d.ctx, nil)
}

func (d *downloads) isBusy() bool { return d.queue != nil || len(d.confirming) > 0 }

// next returns the task that the oldest postponed reply is waiting for.
func (d *downloads) next() *task {
	if d.started > 0 {
		return &d.queue[0].task
	}
	return &d.turn
}

func (d *downloads) hasNews() bool { return d.next().hasEnded() || d.oldestWord().hasEnded() }

// awaitNews needs no limit, since each task has one.
func (d *downloads) awaitNews(until context.Context) error {
	select {
	case <-d.next().ended:
	case <-d.oldestWord().ended:
	case <-until.Done():
		return until.Err()
	}
	return nil
}

// close ends the downloads. With lastWord it briefly tells the inbox what the source has.
// It stores nothing, since the line may be past replies that were not handled.
func (d *downloads) close(ctx context.Context, lastWord bool) {
	d.stop()
	if d.running.Wait(); d.endTurn != nil {
		d.endTurn()
	}
	var due []Confirmation
	for _, word := range d.confirming {
		due = append(due, word.told...)
	}
	if due = append(due, d.due...); lastWord && due != nil {
		brief, cancel := context.WithTimeout(ctx, lastWordTime)
		defer cancel()
		_, _ = confirm(brief, d.line, due) // the next call tells it again
	}
}
