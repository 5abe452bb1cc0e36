package inbox

import (
	"math"
	"slices"
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
)

// save is called with the lock held. It sees to it that the batch is saved, or if it
// is empty, that the store still holds all that the source has been told.
func (s *session) save() {
	if s.due = true; s.gathering {
		s.gathering = false
		s.in.gatherer.remove(s)
	}
	if !s.saving && !s.ended {
		s.saving = true
		s.help(s.runSaver)
	}
}

// runSaver never waits for the source, so the memory of a batch is soon free.
func (s *session) runSaver() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for again := false; (s.due || len(s.steps.unsaved) > 0 && !s.gathering) && !s.ended; {
		if s.startSender(); len(s.steps.unsaved) > 0 && !s.batch.First {
			s.saveSteps()
		} else if s.isChat() {
			again = s.saveInTurn(again) > 0
		} else {
			s.saveBatch(s.takeBatch(math.MaxInt64))
		}
	}
	s.saving = false
	s.stopStandingIn()
	s.progress.Broadcast()
	if s.claimSender() {
		s.send() // on this goroutine, which saves a receipt one hand-over
	}
}

// saveInTurn is called with the lock held, as is saveBatch. It returns how many messages it has taken.
func (s *session) saveInTurn(again bool) int {
	line, asked := s.line(), time.Now()
	reserved, portion := s.awaitTurn(again)
	if s.ended {
		line.leave(reserved, asked, false)
		return 0
	}
	batch, borrowed, confirm := s.takeBatch(portion)
	weight := batchCost + borrowed.chat
	line.reweigh(reserved, weight)
	line.leave(weight, asked, s.saveBatch(batch, borrowed, confirm))
	return len(batch.Messages)
}

// saveBatch reports whether the store has answered.
func (s *session) saveBatch(batch store.Batch, borrowed loan, confirm bool) bool {
	outcome := s.commit([]store.Batch{batch}, borrowed, batch.First || confirm || batch.Arriving || len(batch.Messages) > 0)[0]
	s.in.transit.repay(borrowed)
	s.answer(batch, outcome, confirm)
	return outcome.Refusal != message.ErrBusy
}

// commit is called with the lock held, and releases it while the store works. inUse says that the source has asked for this.
func (s *session) commit(batches []store.Batch, borrowed loan, inUse bool) []store.Outcome {
	s.mu.Unlock()
	defer s.mu.Lock()
	s.in.beat.update(func(r *rhythm) {
		r.noteBatch(s.stream, len(batches[0].Messages)+len(batches)-1, time.Now())
		r.backlog = r.backlog || borrowed.size() >= fullBatch || len(batches) == mostRuns
	})
	ctx := s.ctx
	if borrowed.size() > smallFrame && s.in.store.IsHere(s.stream) { // whose memory must stay counted while a lane has it
		ctx = s.in.ctx
	}
	outcomes, err := s.in.store.AppendAll(ctx, batches)
	if err != nil { // a commit may still be reading the bodies
		return []store.Outcome{{Saved: batches[0].After, Refusal: message.ErrBusy}}
	}
	for _, batch := range batches[:len(outcomes)] {
		recycle(batch)
	}
	if outcomes[len(outcomes)-1].Known && inUse && (s.leading || s.in.leads(s)) {
		s.in.seats.active(&s.seat, time.Now())
	}
	return outcomes
}

func (s *session) noteMark(shown message.MarkSet, outcome store.Outcome) {
	if outcome.Checked {
		s.marks.replace(shown, outcome.Standing)
	}
}

func (s *session) takeBatch(portion int64) (_ store.Batch, _ loan, confirm bool) {
	batch, borrowed, confirm := s.batch, s.loan, s.confirm
	batch.Shown, s.batch.Messages, s.loan = s.marks.set, nil, loan{}
	if borrowed.bulk == 0 {
		s.batch.Messages, s.loan = cutPortion(&batch, &borrowed, portion)
	}
	for _, incoming := range batch.Messages {
		if incoming.Ends() {
			s.batch.After = incoming.Position
		}
	}
	s.batch.First, s.batch.Recent = false, nil
	s.due, s.confirm = len(s.batch.Messages) > 0, false
	s.checkedAt, s.batch.Arriving = time.Now(), false
	if batch.First || batch.Arriving || len(batch.Messages) > 0 {
		s.fedAt = s.checkedAt
	}
	s.progress.Broadcast()
	return batch, borrowed, confirm
}

// answer is called with the lock held. It puts the outcome of a batch in the outbox.
func (s *session) answer(batch store.Batch, outcome store.Outcome, confirm bool) {
	for _, incoming := range batch.Messages {
		if incoming.Size != 0 && incoming.Ends() && incoming.Number <= outcome.Saved.Number {
			s.spools = slices.DeleteFunc(s.spools, func(body store.BodyID) bool { return body == incoming.Of })
		}
	}
	s.noteMark(batch.Shown, outcome)
	if outcome.Refusal == 0 && (confirm || outcome.File != 0) {
		s.out.welcome, s.out.print = new(outcome.Welcome), outcome.Print
		s.out.setbacks = append(s.out.setbacks, outcome.Setbacks...)
		s.out.welcomed, s.out.last = true, outcome.Replies
		s.out.due = s.out.due || outcome.Replies > s.out.sent.Number
	}
	if outcome.Saved != batch.After {
		// A source that keeps to its window never has more than that without a receipt.
		s.out.receipt, s.out.texts = outcome.Saved, append(s.out.texts[max(0, len(s.out.texts)-message.WindowCount):], outcome.Texts...)
		s.in.metrics.receipts.Add(outcome.Saved.Number - batch.After.Number)
	}
	if outcome.Refusal != 0 {
		s.refuse(refusalOf(batch, outcome))
	}
}

func refusalOf(batch store.Batch, outcome store.Outcome) (_ message.Refusal, additions message.Additions) {
	code := outcome.Refusal
	switch {
	case code == message.ErrStranger:
		additions = additions.WithSetbacks(outcome.Setbacks)
	case code == message.ErrWork:
		additions = additions.With(message.TagChallenge, message.Encode(nil, outcome.Challenge))
	case code == message.ErrLost && batch.Recent != nil && !outcome.Checked:
		additions = additions.WithRemains(outcome.Remains)
	case code == message.ErrFenced || outcome.Fenced:
		additions = additions.With(message.TagFence, message.Encode(nil, outcome.Fences))
	}
	return message.Refusal{Code: code, Held: outcome.Held}, additions
}
