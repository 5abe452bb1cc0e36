package message

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// A transfer's window is leastWindow and what it has moved in about the last windowTime. So it outgrows any
	// round trip that is shorter, and a slow line or disk costs little memory. mostWindow is 330 Mbit/s at 400 ms.
	leastWindow, mostWindow = 2 << 20, 16 << 20
	windowTime              = time.Second
	// An upload that has had an answer within farAnswer needs only that part of its window, but keeps one part in nearPart.
	farAnswer, nearPart = 600 * time.Millisecond, 4
	// stepCost is what a step takes of the window, beside its content.
	stepCost = 512
	// mostSteps may lack an answer. That is too few files for the inbox to call the last one stale.
	mostSteps = 1000
	// readAhead is how much content may wait for the connection. So a slow path does not fill the window.
	readAhead = 2 * ChunkSize
)

// transfer carries the steps of uploads, or of downloads, on a circuit beside its stream's. Each step
// says all that the inbox needs, so a new connection only sends those again that have no answer.
type transfer struct {
	channel
	way // whose exit changes under both locks

	// Under its own lock.
	sent, unsent       []*step // oldest first
	bytes, unsentBytes int     // of the content of both, and of the second
	window             window
	answers            uint64
	answersAtHello     uint64
	wary               bool   // the last connection broke before any answer, so this one sends little until it has had one
	finished           uint64 // how many attachments it has heard of
	recalls            int    // how often it has met a store that lacks its marks
	lastJob            *job   // of the last step that was sent

	// inherited are the marks of its stream for which its own stand. It changes under both locks.
	inherited MarkSet

	// Under its stream's lock.
	jobs    []*job
	moves   int  // to the other exit, since a job last ended
	retired bool // no job may join it
	linger  *time.Timer
}

// step is a Piece or a Fetch.
type step struct {
	job    *job
	cost   int
	queued time.Time
	// chunks has what it has fetched, and is closed once it is settled.
	chunks chan []byte

	fetch Fetch // what is left of it

	upload          *upload
	after, position Position
	body            []byte
	firstSent       *connection

	// Its outcome. A piece that the inbox does not need has neither an answer nor a failure.
	settled bool
	answer  Answer
	failure error
	refused bool // no copy of it can still be saved
	recalls int  // the transfer's, by then
}

// asks reports whether the step is a question about an upload, on which no later one depends.
func (s *step) asks() bool { return s.upload != nil && s.body == nil }

// window bounds the bytes that a transfer's jobs have asked it to move, and have yet to see settled.
type window struct {
	held     int
	recent   float64 // what was moved in about the windowTime before at
	at       time.Time
	quickest time.Duration // of the answers to whole chunks that were sent, or 0
}

func (w *window) answered(took time.Duration) { w.quickest = min(took, cmp.Or(w.quickest, took)) }

func (w *window) recentAt(now time.Time) float64 {
	return w.recent * math.Exp(-float64(now.Sub(w.at))/float64(windowTime))
}

func (w *window) isOpen(now time.Time) bool {
	part := min(max(cmp.Or(w.quickest, farAnswer).Seconds()/farAnswer.Seconds(), 1.0/nearPart), 1)
	return w.held < min(int(part*(leastWindow+w.recentAt(now))), mostWindow)
}

func (w *window) moved(bytes int, now time.Time) {
	w.recent = min(w.recentAt(now)+float64(bytes), mostWindow)
	w.held, w.at = w.held-bytes, now
}

// openTransfer is called with the lock held. The transfer starts at the process that the stream itself uses.
func (s *Stream) openTransfer(w way) *transfer {
	state, route := s.state, s.route
	// Only the stream's own hello has what OldMark is checked against.
	state.Hello, state.Past = Hello{Version: Version, Attachment: ManyFiles, Work: state.Work}, Past{Marks: state.Marks.Without(SetOf(OldMark))}
	state.recent.base.tally = s.state.covered
	route.Sleep = nil // a transfer goes on to its end
	t := &transfer{way: w, inherited: state.Marks, finished: s.state.File.Number}
	if route.SecondExit != nil {
		route.Dial = t.dialItsExit
	}
	t.begin(s.life, t, state, route)
	if t.parent, t.places.spares = s, s.places.spares; s.places.works && s.trouble == nil {
		t.places.current, t.places.works = s.places.current, true
	}
	stopAtLoss := func() {
		if cause := context.Cause(s.ctx); !w.fetches && errors.Is(cause, ErrLost) {
			t.cancel(cause)
		}
	}
	stopAtLoss()
	s.transfers = append(s.transfers, t)
	if route.SecondExit != nil && route.SecondExit.TakesLaggards {
		go t.leaveSlowExits()
	}
	go func() {
		defer context.AfterFunc(s.ctx, stopAtLoss)()
		t.run()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.transfers = slices.DeleteFunc(s.transfers, func(other *transfer) bool { return other == t })
	}()
	return t
}

// giveMarks is called with both locks held, as a file ends.
func (t *transfer) giveMarks() {
	if t.state.Marks != t.inherited || t.welcome != nil {
		t.parent.state.join(t.inherited, &t.state)
		t.inherited = t.state.Marks
	}
}

func (t *transfer) greet(c *connection) func() Frame {
	t.wary, t.answersAtHello = len(t.sent) > 0 && t.answers == t.answersAtHello, t.answers
	t.sent, t.unsent, t.unsentBytes, t.lastJob = nil, slices.Concat(t.sent, t.unsent), t.bytes, nil
	state, age, addWatch := t.state, Age{Heard: t.heardFences}, c.watchMasthead()
	return func() Frame { return addWatch(age.addTo(state.HelloFrame(c.secure))) }
}

// collect takes a little at a time, since an answer may yet show that the inbox has the rest.
func (t *transfer) collect(c *connection, frames []Frame, draining bool) []Frame {
	for size := 0; !draining && len(t.unsent) > 0 && len(t.sent) < mostSteps; t.announce() {
		if t.wary && t.answers == t.answersAtHello && t.bytes-t.unsentBytes >= readAhead {
			break
		} else if size >= readAhead {
			t.wakeWriter()
			break
		}
		next := shift(&t.unsent)
		switch t.unsentBytes -= len(next.body); {
		case next.job.over:
			t.settle(next, ErrClosed)
			continue
		case t.fetches:
			frames = append(frames, Frame{Kind: KindFetch, Fields: next.fetch})
		case next.position.Number < next.upload.held.Number:
			t.settle(next, nil)
			continue
		case next.position.Number == next.upload.held.Number && next.position != next.upload.held && !next.upload.isNamedBy(next.upload.held):
			next.refused = true
			t.settle(next, ErrForked)
			continue
		case next.position.Number == next.upload.held.Number && next.upload.found.File != 0:
			next.answer = next.upload.found
			t.settle(next, nil)
			continue
		default:
			if next.upload.name != (Salt{}) {
				frames = append(frames, KeyFrame(next.upload.name))
			}
			frames, size = append(frames, t.pieceOf(next)), size+len(next.body)
			c.written++
		}
		t.sent, t.lastJob, next.firstSent = append(t.sent, next), next.job, cmp.Or(next.firstSent, c)
		if next.asks() {
			t.lastJob = nil
		}
	}
	return frames
}

func (t *transfer) pieceOf(s *step) Frame {
	u, body := s.upload, s.body
	piece := Piece{u.id, s.after, s.position.Hash, t.finished, u.repeated, s.job == t.lastJob, s.position.Number == u.messages()}
	if s.position == u.held || s.position.Number == u.held.Number && u.isNamedBy(u.held) {
		piece.After, body = s.position, nil
	}
	return Frame{Kind: KindPiece, Fields: piece, Payload: body}
}

func shift(steps *[]*step) *step {
	first := (*steps)[0]
	(*steps)[0], *steps = nil, (*steps)[1:]
	return first
}

func (t *transfer) handle(c *connection, kind Kind, body []byte) error {
	switch kind {
	case KindWelcome:
		return nil
	case KindReply:
		return t.onChunk(c, body)
	case KindAnswer:
		return t.onAnswer(c, body)
	}
	return outOfPlace(kind)
}

func (t *transfer) onChunk(c *connection, body []byte) error {
	position, chunk, err := Decode[Position](body)
	if err != nil || len(t.sent) == 0 || t.sent[0].fetch.Count == 0 || position.Number != t.sent[0].fetch.After+1 || len(chunk) > ChunkSize {
		return fmt.Errorf("%w: a chunk that was not asked for", ErrProtocol)
	}
	oldest := t.sent[0]
	oldest.fetch.After, oldest.fetch.Count, t.answers = position.Number, oldest.fetch.Count-1, t.answers+1
	oldest.chunks <- chunk
	c.noteDelivery()
	return nil
}

func (t *transfer) onAnswer(c *connection, body []byte) error {
	answer, _, err := Decode[Answer](body)
	if err != nil || answer.Steps == 0 || int(answer.Steps) > len(t.sent) {
		return fmt.Errorf("%w: an answer to steps that were not sent", ErrProtocol)
	}
	if u := t.sent[0].upload; u != nil && answer.Code == 0 {
		if u.held = answer.Held; answer.File != 0 || u.held.Number > u.messages() {
			u.held.Number = u.messages()
		}
		if t.sent[0].asks() {
			u.found = answer
		}
	}
	for range answer.Steps {
		oldest := shift(&t.sent)
		if oldest.answer = answer; answer.Code == 0 {
			if len(oldest.body) == ChunkSize {
				t.window.answered(time.Since(oldest.queued))
			}
			t.settle(oldest, nil)
			continue
		}
		oldest.refused = answer.Fenced || showsLack(answer.Code) || oldest.firstSent == c && c.speaksForAll(answer.Code) && answer.Code != ErrForgotten
		t.settle(oldest, answer.Code)
	}
	t.answers, t.finished, c.written = t.answers+1, max(t.finished, answer.File), min(c.written, len(t.sent))
	c.noteDelivery()
	t.wakeWriter()
	return nil
}

func (t *transfer) onRefusal(_ *connection, refusal Refusal, _ Additions) error {
	switch {
	case refusal.Code == ErrStale:
		t.finished = refusal.Held.Number
	case refusal.Code == ErrRecall && !t.fetches:
		return ErrLost // the stream's own connection finds out what is
	case refusal.Code == ErrRecall: // a download is of use from any store that has its file
		t.parent.mu.Lock()
		defer t.parent.mu.Unlock()
		t.state.Marks, t.state.recent.base, t.inherited, t.recalls, t.retired = "", checkpoint{}, "", t.recalls+1, true
	}
	return refusal.Code
}

func (t *transfer) debt(c *connection) debt {
	d := debt{owed: c == t.carrier && len(t.sent) > 0, answers: t.answers, fetching: t.fetches}
	if d.replies = d.owed && t.fetches; d.owed && !t.fetches {
		d.oldest, d.bytes = t.sent[0], withItsRecord(t.sent, func(s *step) int { return len(s.body) })
	}
	return d
}

func (t *transfer) load() load {
	busy := len(t.sent)+len(t.unsent) > 0
	return load{waiting: busy, sending: busy && !t.fetches, bytes: t.bytes}
}

func (t *transfer) reassign(from, to *connection) {
	for _, s := range t.sent {
		if s.firstSent == from {
			s.firstSent = to
		}
	}
}

func (t *transfer) settleAll(cause error, refusedOn *connection) {
	for _, s := range slices.Concat(t.sent, t.unsent) {
		s.refused = s.firstSent == nil || s.firstSent == refusedOn
		t.settle(s, cause)
	}
	t.sent, t.unsent = nil, nil
}

func (t *transfer) settle(s *step, failure error) {
	t.bytes -= len(s.body)
	s.settled, s.failure, s.recalls, s.job.over = true, failure, t.recalls, s.job.over || failure != nil && !s.asks()
	close(s.chunks)
}
