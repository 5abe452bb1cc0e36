package message

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// SmallFile is the size up to which a stream's files share one circuit each way, since they cost mostly round trips.
	SmallFile = syncChunks * ChunkSize
	// MaxTransfers is how many other uploads of one stream move at once, and how many downloads. The rest
	// wait their turn, since a slow line that too many share brings none of them through its handshake.
	MaxTransfers = 8
	// lendAfter is how long an upload may wait for its content before another gets its turn.
	lendAfter = time.Second
	// lingerTime is how long a transfer waits for another job, which then needs no circuit, handshake or slow start.
	lingerTime = time.Second
)

// turn is one transfer's claim on one of a stream's places for transfers.
type turn struct {
	ctx    context.Context
	stream *Stream
	places chan struct{}
	held   bool
}

func (t *turn) take() error {
	select {
	case t.places <- struct{}{}:
		t.held = true
		return nil
	case <-t.ctx.Done():
		return t.ctx.Err()
	case <-t.stream.life.Done():
		return context.Cause(t.stream.life)
	}
}

func (t *turn) release() {
	if t.held {
		<-t.places
		t.held = false
	}
}

// lending is content that gives up its upload's turn while a read is slow. It may be waiting for a later upload.
type lending struct {
	io.ReaderAt
	turn *turn
}

func (l lending) ReadAt(p []byte, offset int64) (int, error) {
	lend := time.AfterFunc(lendAfter, func() { <-l.turn.places })
	read, err := l.ReaderAt.ReadAt(p, offset)
	if !lend.Stop() {
		l.turn.held = false
		if err := l.turn.take(); err != nil {
			return 0, err
		}
	}
	return read, err
}

// job is one call's use of a transfer.
type job struct {
	*transfer
	caller      context.Context
	turn        *turn
	size        int64
	small       bool // it is a single file that may share its transfer
	began       time.Time
	moved       atomic.Int64 // of its size
	filesPassed uint64       // the stream's, when the job began

	// Under the transfer's lock.
	held int  // of the window
	over bool // no more of its steps are sent
}

// startJob waits for a turn, which a small file needs only until it is queued. The job must be closed.
func (s *Stream) startJob(ctx context.Context, fetches bool, size int64, small bool) (*job, error) {
	j := &job{caller: ctx, turn: &turn{ctx: ctx, stream: s, places: s.uploads}, size: size, small: small}
	if fetches {
		j.turn.places = s.downloads
	}
	if err := j.turn.take(); err != nil {
		return nil, err
	}
	return s.assign(j, fetches), nil
}

// assign finds a job its transfer. An idle one will do only if it has shown all of the stream's marks, as a new one would.
func (s *Stream) assign(j *job, fetches bool) *job {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := way{s.takesSecondExit(fetches), fetches}
	if i := slices.IndexFunc(s.transfers, func(t *transfer) bool {
		fits := len(t.jobs) > 0 && t.jobs[0].small && j.small || len(t.jobs) == 0 && t.inherited == s.state.Marks
		return fits && t.way == w && !t.retired && t.ctx.Err() == nil && (fetches || s.loss == nil)
	}); i >= 0 {
		j.transfer = s.transfers[i]
	} else {
		j.transfer = s.openTransfer(w)
	}
	j.jobs, j.began, j.filesPassed = append(j.jobs, j), time.Now(), s.filesPassed
	return j
}

// hasRoom is called with the lock held.
func (j *job) hasRoom() bool { return j.window.isOpen(time.Now()) && j.unsentBytes < readAhead }

// add queues steps side by side, once there is room.
func (j *job) add(steps ...*step) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	err := j.await(j.caller, func() bool { return j.caller.Err() == nil && j.ctx.Err() == nil && j.hasRoom() })
	if err == nil {
		j.queue(steps...)
	}
	if j.small {
		j.turn.release()
	}
	return err
}

// queue is called with the lock held.
func (j *job) queue(steps ...*step) {
	if !j.load().waiting { // for those who watch the stream
		j.parent.mu.Lock()
		j.parent.announce()
		j.parent.mu.Unlock()
	}
	for _, s := range steps {
		s.job, s.cost, s.chunks = j, s.cost+len(s.body)+stepCost, make(chan []byte, s.fetch.Count)
		s.queued = time.Now()
		j.held, j.window.held = j.held+s.cost, j.window.held+s.cost
		j.bytes, j.unsentBytes = j.bytes+len(s.body), j.unsentBytes+len(s.body)
	}
	if j.unsent = append(j.unsent, steps...); j.ctx.Err() != nil {
		j.end(nil, nil)
	}
	j.wakeWriter()
}

// take waits for a step's next chunk. Once the step is settled it returns nil, and its room is free.
func (j *job) take(ctx context.Context, s *step) ([]byte, error) {
	select {
	case chunk := <-s.chunks:
		if chunk != nil {
			j.moved.Add(int64(len(chunk)))
			return chunk, ctx.Err()
		}
	case <-ctx.Done():
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if !s.settled || len(s.chunks) > 0 {
		return nil, j.explain(ctx.Err())
	}
	j.held -= s.cost
	j.moved.Add(int64(len(s.body)))
	j.window.moved(s.cost, time.Now())
	j.announce()
	return nil, s.failure
}

// close leaves the transfer to its other jobs, or for a while to the next. One that a job has failed on, or whose circuit is borrowed, does not wait for that.
func (j *job) close(outcome error) {
	defer j.turn.release()
	t, s := j.transfer, j.parent
	t.mu.Lock()
	j.over, t.window.held = true, t.window.held-j.held
	t.announce()
	s.mu.Lock()
	t.jobs = slices.DeleteFunc(t.jobs, func(other *job) bool { return other == j })
	if outcome == nil && j.size+j.moved.Load() > 0 {
		s.speeds[t.way], t.moves = j.speed(time.Now()), 0
	}
	ends := len(t.jobs) == 0 && (outcome != nil || t.load().waiting || t.serving == nil || t.serving.borrowed)
	if t.retired = t.retired || ends; len(t.jobs) == 0 {
		s.wakeWriter() // which shows the marks that the files have added
		if t.linger != nil {
			t.linger.Stop()
		}
		t.linger = time.AfterFunc(lingerTime, t.endIfIdle)
	}
	s.mu.Unlock()
	t.mu.Unlock()
	if ends {
		t.endIfIdle()
		<-t.stopped
	}
}

func (t *transfer) endIfIdle() {
	t.parent.mu.Lock()
	defer t.parent.mu.Unlock()
	if len(t.jobs) == 0 {
		t.linger.Stop()
		t.cancel(ErrClosed)
	}
}
