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
		s.saveNext(false)
	}
}

// saveWithNext is the reader's save. The frames that it has at hand share the batch, which is saved before it next waits.
func (s *session) saveWithNext() {
	if !s.isChat() || s.gathering {
		s.save()
		return
	}
	s.due = true
	s.heldBack.Store(true)
}

// saveHeldBack is called with the lock held.
func (s *session) saveHeldBack() {
	if s.heldBack.Swap(false) && s.due {
		s.save()
	}
}

// beforeRead follows the last frame that was at hand.
func (s *session) beforeRead() {
	if s.heldBack.Load() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.saveHeldBack()
	}
}

func (s *session) hasUnsaved() bool {
	return (s.due || len(s.steps.unsaved) > 0 && !s.gathering) && !s.ended
}

// mayRunErrand reports whether the batch can be saved without a goroutine that waits for it.
// A hello cannot, since no line bounds those, and an errand may outlast its session.
func (s *session) mayRunErrand() bool {
	return s.isChat() && !s.batch.First && len(s.spools) == 0 && s.in.store.IsHere(s.stream)
}

// saveNext is called with the lock held, while saving is set. It never waits. again says that the session has just had a turn.
func (s *session) saveNext(again bool) {
	if weight := batchCost + s.loan.chat; !s.hasUnsaved() {
		s.stopSaving()
	} else if s.mayRunErrand() && s.line().enterAtOnce(weight) {
		s.runErrand(s.takeTurn(weight, s.line().portion.Load(), time.Now()))
	} else {
		s.help(func() { s.runSaver(again) })
	}
}

func (s *session) stopSaving() {
	s.saving = false
	s.stopStandingIn()
	s.progress.Broadcast()
}

// runSaver never waits for the source, so the memory of a batch is soon free.
func (s *session) runSaver(again bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.hasUnsaved() {
		if s.startSender(); len(s.steps.unsaved) > 0 && !s.batch.First {
			s.saveSteps()
			continue
		} else if !s.isChat() {
			s.saveBatch(s.takeBatch(math.MaxInt64))
			continue
		}
		asked := time.Now()
		reserved, portion := s.awaitTurn(again)
		if s.ended {
			s.line().leave(reserved, asked, false)
			break
		}
		asErrand := s.mayRunErrand()
		batch, turn := s.takeTurn(reserved, portion, asked)
		if asErrand {
			s.runErrand(batch, turn)
			return
		}
		s.endTurn(turn, s.saveBatch(batch, turn.borrowed, turn.confirm))
		again = len(batch.Messages) > 0
	}
	if s.stopSaving(); s.claimSender() {
		s.send() // on this goroutine, which saves a receipt one hand-over
	}
}

// turn is what goes with a batch of chat.
type turn struct {
	borrowed loan
	confirm  bool
	asked    time.Time
}

// takeTurn is called with the lock held, once the line has reserved some weight.
func (s *session) takeTurn(reserved, portion int64, asked time.Time) (store.Batch, turn) {
	batch, borrowed, confirm := s.takeBatch(portion)
	s.line().reweigh(reserved, batchCost+borrowed.chat)
	return batch, turn{borrowed, confirm, asked}
}

func (s *session) endTurn(t turn, served bool) {
	s.line().leave(batchCost+t.borrowed.chat, t.asked, served)
}

// runErrand is called with the lock held. The store calls back, and saving goes on from there.
func (s *session) runErrand(batch store.Batch, t turn) {
	s.onErrand = true
	s.noteBeat(len(batch.Messages), t.borrowed.size() >= fullBatch)
	s.in.store.AppendThen(s.ctx, batch, func(batch *store.Batch, outcome store.Outcome, err error) {
		if err != nil {
			outcome = busy(batch)
		} else {
			s.noteCommitted(outcome, isInUse(batch, t.confirm), *batch)
		}
		s.in.transit.repay(t.borrowed)
		s.endTurn(t, outcome.Refusal != message.ErrBusy)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.onErrand = false
		s.answer(*batch, outcome, t.confirm)
		s.startSender()
		s.saveNext(len(batch.Messages) > 0)
	})
}

// isInUse reports whether the source has asked for a batch.
func isInUse(batch *store.Batch, confirm bool) bool {
	return batch.First || confirm || batch.Arriving || len(batch.Messages) > 0
}

// busy is the outcome of a batch for which the store has failed.
func busy(batch *store.Batch) store.Outcome {
	return store.Outcome{Saved: batch.After, Refusal: message.ErrBusy}
}

// saveBatch is called with the lock held. It reports whether the store has answered.
func (s *session) saveBatch(batch store.Batch, borrowed loan, confirm bool) bool {
	outcome := s.commit([]store.Batch{batch}, borrowed, isInUse(&batch, confirm))[0]
	s.in.transit.repay(borrowed)
	s.answer(batch, outcome, confirm)
	return outcome.Refusal != message.ErrBusy
}

// commit is called with the lock held, and releases it while the store works.
func (s *session) commit(batches []store.Batch, borrowed loan, inUse bool) []store.Outcome {
	s.mu.Unlock()
	defer s.mu.Lock()
	s.noteBeat(len(batches[0].Messages)+len(batches)-1, borrowed.size() >= fullBatch || len(batches) == mostRuns)
	ctx := s.ctx
	if borrowed.size() > smallFrame && s.in.store.IsHere(s.stream) { // whose memory must stay counted while a lane has it
		ctx = s.in.ctx
	}
	outcomes, err := s.in.store.AppendAll(ctx, batches)
	if err != nil { // a commit may still be reading the bodies
		return []store.Outcome{busy(&batches[0])}
	}
	s.noteCommitted(outcomes[len(outcomes)-1], inUse, batches[:len(outcomes)]...)
	return outcomes
}

func (s *session) noteBeat(messages int, full bool) {
	if s.in.gatherer == nil { // only a lone inbox keeps this beat
		return
	}
	s.in.beat.update(func(r *rhythm) {
		r.noteBatch(s.stream, messages, time.Now())
		r.backlog = r.backlog || full
	})
}

// noteCommitted is called without the lock, with the last outcome of some batches.
func (s *session) noteCommitted(outcome store.Outcome, inUse bool, batches ...store.Batch) {
	for _, batch := range batches {
		recycle(batch)
	}
	if outcome.Known && inUse && (s.leading || s.in.leads(s)) {
		s.in.seats.active(&s.seat, time.Now())
	}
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
