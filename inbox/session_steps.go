package inbox

import (
	"encoding/binary"
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
)

// mostRuns bounds a transaction, which other streams wait for.
const mostRuns = 64

// sessionSteps is what a connection for many files has read, and has yet to answer. It is under the session's lock.
type sessionSteps struct {
	unsaved  []run
	loan     loan // of those
	answers  []runAnswer
	count    int                  // of the steps in both
	broken   bool                 // the last step was refused
	arriving message.AttachmentID // of the last piece that has begun
}

// run is some steps of one file, which make one batch.
type run struct {
	store.Batch
	steps   int
	follows bool
	fetch   message.Fetch
}

type runAnswer struct {
	message.Answer
	fetch message.Fetch // the chunks that must go first
}

func (s *session) readPieceStep(size int, name message.AttachmentID) error {
	head := binary.Size(message.Piece{})
	piece, _, err := readFields[message.Piece](s.frames, min(size, head))
	if err != nil {
		return err
	} else if piece.Attachment == (message.AttachmentID{}) || piece.Attachment == message.ManyFiles {
		return message.ErrProtocol
	}
	s.mu.Lock()
	s.steps.arriving, s.untoldSince = piece.Attachment, time.Now()
	s.mu.Unlock()
	body, borrowed, err := s.readPiece(size-head, false)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	next := s.newRun(piece.Attachment)
	next.Name, next.After, next.Ends, next.follows = name, piece.After, piece.Ends, piece.Follows
	if next.Age.Reached, next.Age.WantsFence = piece.Finished, piece.WantsFence; len(body) > 0 {
		next.Messages = []store.Incoming{{Position: message.Position{Number: piece.After.Number + 1, Hash: piece.Hash}, Body: body}}
	}
	s.steps.loan.add(borrowed)
	return s.onStep(next)
}

func (s *session) readFetch(size int) error {
	fetch, _, err := readFields[message.Fetch](s.frames, size)
	if err != nil {
		return err
	} else if fetch.Reply.Number == 0 {
		return message.ErrProtocol
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seat.busyFor(stallTimeout)
	next := s.newRun(message.AttachmentID{})
	next.Download, next.Kept, next.fetch = fetch.Reply, fetch.Kept, fetch
	return s.onStep(next)
}

// newRun is called with the lock held, as is all that follows but sendFetched.
func (s *session) newRun(upload message.AttachmentID) run {
	return run{Batch: store.Batch{Stream: s.stream, Expiry: s.batch.Expiry, Work: s.batch.Work, Age: s.batch.Age, Attachment: upload}, steps: 1}
}

func (s *session) onStep(next run) error {
	if s.ended {
		return message.ErrBusy // already refused, so this only starts the discarding
	}
	if s.steps.add(next); len(next.Messages) == 0 || next.Ends {
		s.save()
	} else {
		s.savePiece(len(next.Messages[0].Body), s.steps.loan)
	}
	for !s.ended && (s.steps.loan.size() >= s.in.readAhead() || s.steps.count >= message.WindowCount) {
		s.progress.Wait()
	}
	return nil
}

// add joins a piece to the run that it goes on from, if that is the last.
func (q *sessionSteps) add(next run) {
	if q.count += next.steps; len(q.unsaved) > 0 && len(next.Messages) > 0 && next.follows {
		last := &q.unsaved[len(q.unsaved)-1]
		if count := len(last.Messages); count > 0 && !last.Ends && last.Attachment == next.Attachment && last.Name == next.Name && last.Messages[count-1].Position == next.After {
			last.Messages, last.Ends, last.steps = append(last.Messages, next.Messages...), next.Ends, last.steps+1
			return
		}
	}
	q.unsaved = append(q.unsaved, next)
}

// noteSlowPiece tells the store that an upload is alive, by a run that needs no answer.
func (s *session) noteSlowPiece() {
	if len(s.steps.unsaved) == 0 {
		sign := s.newRun(s.steps.arriving)
		sign.Arriving, sign.steps, sign.follows = true, 0, true
		s.steps.add(sign)
	}
}

// saveSteps saves what has been read, in as few transactions as it can, and releases the lock during each.
func (s *session) saveSteps() {
	q := &s.steps
	runs, borrowed := q.unsaved, q.loan
	defer s.in.transit.repay(borrowed)
	q.unsaved, q.loan, s.due, s.checkedAt, s.fedAt = nil, loan{}, false, time.Now(), time.Now()
	s.progress.Broadcast()
	for len(runs) > 0 && !s.ended {
		if q.broken && runs[0].follows {
			q.answer(runAnswer{Answer: message.Answer{Steps: uint16(runs[0].steps), Code: message.ErrBusy}})
			runs = runs[1:]
			continue
		}
		s.startSender()
		batches := make([]store.Batch, min(len(runs), mostRuns))
		for i := range batches {
			runs[i].Shown = s.marks.set
			batches[i] = runs[i].Batch
		}
		outcomes := s.commit(batches, borrowed, true)
		s.noteMark(batches[0].Shown, outcomes[len(outcomes)-1])
		for i, outcome := range outcomes {
			s.answerRun(runs[i], outcome)
		}
		runs = runs[len(outcomes):]
	}
}

// answerRun ends the connection only for a refusal that is not the file's own.
func (s *session) answerRun(r run, outcome store.Outcome) {
	q, code, saved := &s.steps, outcome.Refusal, outcome.Saved.Number-r.After.Number
	s.in.metrics.receipts.Add(saved)
	answer := message.Answer{Steps: uint16(r.steps), Held: outcome.Held, File: outcome.File, Print: outcome.Print}
	if r.steps == 0 {
		return
	} else if q.broken = code != 0; !q.broken {
		if last := r.steps - 1; last > 1 && outcome.File != 0 && outcome.Held.Number != 0 { // a finished file's answer may be a repeat's, so it shows no progress
			q.answer(runAnswer{Answer: message.Answer{Steps: uint16(last), Held: r.Messages[last-1].Position}})
			answer.Steps = 1
		}
		r.fetch.Count = uint8(min(uint64(r.fetch.Count), outcome.Replies-min(r.fetch.After, outcome.Replies)))
		q.answer(runAnswer{answer, r.fetch})
		return
	}
	answer.Steps = uint16(saved)
	q.answer(runAnswer{Answer: answer})
	if code.Temporary() || !outcome.Checked {
		s.refuse(refusalOf(r.Batch, outcome))
		return
	} else if code != message.ErrLost { // a transfer that must begin again has lost nothing that was confirmed
		s.in.noteRefusal(code)
	}
	answer.Steps, answer.Code, answer.Fenced = uint16(r.steps)-answer.Steps, code, outcome.Fenced
	q.answer(runAnswer{Answer: answer})
}

func (q *sessionSteps) answer(a runAnswer) {
	if a.Steps > 0 {
		q.answers = append(q.answers, a)
	}
}

func (q *sessionSteps) hasAnswer() bool { return len(q.answers) > 0 && q.answers[0].fetch.Count == 0 }

// takeStepAnswers appends the answers that no chunk must precede.
func (s *session) takeStepAnswers(frames []message.Frame) []message.Frame {
	for q := &s.steps; q.hasAnswer(); q.answers = q.answers[1:] {
		frames, q.count = append(frames, message.Frame{Kind: message.KindAnswer, Fields: q.answers[0].Answer}), q.count-int(q.answers[0].Steps)
		s.progress.Broadcast()
	}
	return frames
}

// sendFetched writes the next chunk that was asked for, with any answers that it frees.
func (s *session) sendFetched() error {
	s.mu.Lock()
	fetch := s.steps.answers[0].fetch
	s.mu.Unlock()
	err := s.withPiece(s.ctx, fetch.Reply, int64(fetch.After), func(piece []byte) {
		s.mu.Lock()
		fetch.After, fetch.Count = fetch.After+1, fetch.Count-1
		s.steps.answers[0].fetch = fetch
		frames := append([]message.Frame{{Kind: message.KindReply, Fields: message.Position{Number: fetch.After}, Payload: piece}}, s.takeAnswer()...)
		s.mu.Unlock()
		s.write(frames...)
	})
	if s.in.isLastingDamage(err) { // which must not hold up the connection's other files
		s.in.noteRefusal(message.ErrDamaged)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.steps.answers[0] = runAnswer{Answer: message.Answer{Steps: 1, Code: message.ErrDamaged}}
	} else if err != nil { // if the file has just been deleted, the next connection hears so
		return message.ErrBusy
	}
	return nil
}
