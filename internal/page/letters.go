package page

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/conversation"
	"lanternpost/internal/rig"
	"lanternpost/internal/seal"
)

// A letter's status.
const (
	statusQueued    = "queued"
	statusSaved     = "saved"
	statusCancelled = "cancelled"
	statusLost      = "lost"
	statusUnchecked = "unchecked"
)

const (
	// stoppingTurn is held by a run that is taking a letter back. The others send nothing meanwhile, for at most stoppingTime.
	stoppingTurn = "stopping"
	stoppingTime = time.Minute
	// learningTime is how long a first letter waits for the inbox's list of reporters, before it is queued without.
	learningTime = 15 * time.Second
)

var (
	errNotQueued  = errors.New("that letter is not waiting to be sent")
	errNotStopped = errors.New("the message is not stopped, since another Lanternpost program is using this conversation: end that one, and then stop the message again")

	errNewReporters = errors.New("nothing was sent, since the newsroom has changed its reporters: look at who they are now, and send it again")
)

// queue returns the entry of a letter whose files it reads. caller ends once its request has gone, and wanted once that is stopped.
func (s *session) queue(caller, wanted context.Context, u *upload) (queued entry, err error) {
	before := s.opened.Another()
	if err = s.checkReporters(before); err != nil {
		return queued, err
	} else if before.Used() || before.Newsroom.Stamp.IsZero() {
		queued.Letter, err = s.talk.Queue(u.Letter)
	} else {
		queued.Letter, err = s.queueFirst(caller, wanted, u, before.Reporters)
	}
	if err != nil {
		return queued, err
	}
	s.sending.wake()
	id, ticket := queued.Letter, before.TicketOf("") // in case it has left again before the next look
	err = s.lookAtOutbox(func(v *view) {
		if v.find(id, "") == nil {
			v.add(entry{Letter: id, Text: string(u.Text), Files: u.files, Readers: readersOf(&before.Conversation, u.For)})
			if slices.Contains(s.file.Queued(), id) { // beside a first letter
				v.find(id, "").Status, v.find(id, "").ticket = statusQueued, s.file.TicketOf(id)
			}
		}
		e := v.find(id, "")
		if e.Status != statusQueued && e.Status != statusSaved {
			e.Status = s.statusOnLeaving(v, e, ticket)
		}
		delete(v.Problems, s.sending.name) // it is being tried again
		e.For, e.version = u.For, v.Version
		queued = e.clone()
	})
	return queued, err
}

func readersOf(c *conversation.Conversation, reporter string) []string {
	if sealer, _ := c.SealerFor(reporter); sealer != nil {
		return sealer.Reporters.Names()
	}
	return nil
}

// queueFirst takes a letter back if the inbox then names other reporters, since an invitation may be older than a revocation, and a queued letter
// cannot be sealed anew. It queues first, so that the letter stays and shows at once if its caller leaves, as by a reload.
// Later letters need none of it, as the inbox announces changes to whoever follows replies.
func (s *session) queueFirst(caller, wanted context.Context, u *upload, shown seal.Cards) (id string, _ error) {
	if done, err := s.opened.AskTurn(wanted, stoppingTurn, watchStep); err == nil {
		defer done()
	}
	s.unshown.Add(1)
	defer s.unshown.Add(-1)
	id, err := s.talk.Queue(u.Letter)
	if err != nil {
		return id, err
	}
	u.drain() // only then does the server notice that its caller leaves
	learning, cancel := context.WithTimeout(caller, s.learningPatience)
	defer cancel()
	defer context.AfterFunc(s.life, cancel)()
	defer context.AfterFunc(wanted, cancel)()
	_ = rig.LearnReporters(learning, s.talk) // sending asks again, and stops a letter for a revoked key
	now, refusal := s.opened.Another(), errNewReporters
	if wanted.Err() != nil {
		refusal = errStopped
	} else if caller.Err() != nil || now.Reload() != nil || slices.Equal(now.Reporters, shown) {
		return id, nil
	}
	stopping, cancel := context.WithTimeout(s.life, s.stopPatience)
	defer cancel()
	if found, _ := s.talk.Cancel(stopping, id); !found { // so it is on its way
		return id, nil
	}
	return "", cmp.Or(s.lookAtOutbox(nil), refusal)
}

// acceptOverdue lets the waiting letters leave.
func (s *session) acceptOverdue() error {
	return s.whileOpen(func() error {
		defer s.sending.wake()
		err := s.talk.AcceptOverdue()
		s.report(s.sending.name, err)
		return err
	})
}

// lookAtOutbox has the board agree with the outbox. then, unless it is nil, adds to that change.
func (s *session) lookAtOutbox(then func(*view)) error {
	s.looking.Lock()
	defer s.looking.Unlock()
	before, tickets := s.file.TicketOf(""), map[string]conversation.Ticket{}
	outbox, err := s.talk.Outbox()
	if err = cmp.Or(err, s.lookAtFile()); err != nil { // second, so that it knows what has become of a letter that has left
		return err
	}
	for _, letter := range outbox {
		tickets[letter.ID] = before
	}
	for _, letter := range s.file.Queued() {
		tickets[letter] = s.file.TicketOf(letter)
	}
	s.board.set(func(v *view) {
		waiting := map[string]bool{}
		for _, letter := range outbox {
			waiting[letter.ID] = true
			if e := v.find(letter.ID, ""); e == nil && s.unshown.Load() > 0 {
				continue
			} else if e == nil || e.Status != statusQueued && e.Status != statusSaved {
				s.sending.wake() // whoever has queued it may end first
			}
			v.takeQueued(letter, tickets[letter.ID])
		}
		for i := range v.Entries {
			if e := &v.Entries[i]; e.Status == statusQueued && !waiting[e.Letter] {
				v.mark(e, s.statusOnLeaving(v, e, e.ticket))
			}
		}
		if !waiting[v.Upload.Letter] {
			v.Upload = progress{}
		}
		if then != nil {
			then(v)
		}
	})
	return nil
}

// statusOnLeaving is for a letter whose receipts another program may have had. It is for use within lookAtOutbox.
func (s *session) statusOnLeaving(v *view, e *entry, ticket conversation.Ticket) string {
	if e.ticket = ticket; s.file.MayBeCancelled(ticket) {
		return statusCancelled
	}
	e.Warning = cmp.Or(e.Warning, s.file.WarningOf(ticket))
	var gone lanternpost.Loss
	var err error
	judge := s.judgeByLedger
	if shown := cmp.Or(v.Loss, s.board.acknowledged); shown != nil && shown.earlier == s.file.State.Losses {
		gone, e.doubted, judge = shown.parts(), true, s.judge
	} else if ticket.Losses != s.file.State.Losses { // which may have come after its receipts
		gone, err = s.file.Gone()
	}
	statusOf, unread := judge(gone)
	if err != nil || unread != nil { // the next look tries again
		return statusQueued
	}
	return statusOf(e)
}

func (v *view) takeQueued(letter lanternpost.QueuedLetter, ticket conversation.Ticket) {
	queued := entry{Letter: letter.ID, Status: statusQueued, Text: string(letter.Text), For: letter.For, Readers: letter.Readers, ticket: ticket, version: v.Version}
	for _, f := range letter.Files {
		queued.Files = append(queued.Files, file{Name: f.Name, Size: f.Size})
	}
	switch e := v.find(letter.ID, ""); {
	case e == nil:
		v.add(queued)
	case e.Status == statusSaved && !ticket.IsLaterThan(e.ticket): // it leaves the outbox just after its last receipt
	case e.Status != statusQueued, e.isUnread(): // it is back
		*e = queued
	default:
		e.ticket = ticket
	}
}

// isUnread reports whether a letter's copy was unreadable, so that its parts are not known.
func (e *entry) isUnread() bool { return e.Text == "" && e.Files == nil }

// followOutbox takes in the letters that another program has queued or sent, and makes way for one that is taking a letter back.
func (s *session) followOutbox(outbox []string) error {
	if outbox != nil && !s.opened.InMemory() {
		if done, err := config.TryLock(s.Conversation.Path, stoppingTurn); done != nil {
			done()
		} else if err == nil {
			s.sending.restart()
		}
	}
	if agrees, _ := s.board.read(func(v *view) bool {
		return v.unsaved() == len(outbox) && !slices.ContainsFunc(v.Entries, func(e entry) bool {
			return e.Status == statusQueued && !slices.Contains(outbox, e.Letter)
		})
	}); agrees {
		return nil
	}
	return s.lookAtOutbox(nil)
}

// requeue drops a letter's receipts. Its next try brings them all again.
func (v *view) requeue(e *entry) {
	e.Message, e.doubted = 0, false
	for i := range e.Files {
		e.Files[i].Number = 0
	}
	v.mark(e, statusQueued)
}

func (s *session) flush(ctx context.Context) error {
	if err := s.opened.GiveWay(ctx, stoppingTurn, stoppingTime); err != nil {
		return err
	}
	err := s.talk.Flush(ctx)
	if errors.Is(err, lanternpost.ErrLetterCancelled) { // its entry says so, and the others are saved
		err = nil
	}
	return cmp.Or(err, s.lookAtOutbox(nil))
}

// takeReceipt calls a letter saved once each of its parts has one.
func (s *session) takeReceipt(saved lanternpost.Saved) error {
	defer s.receiving.wake()
	taken := false
	take := func(v *view) {
		e := v.find(saved.Letter, "")
		if taken = e != nil && e.Status == statusQueued && !e.isUnread(); !taken {
			return
		}
		delete(v.Problems, s.sending.name)
		e.number(saved)
		if e.version = v.Version; (e.Text == "" || e.Message != 0) && !e.hasFile(0) {
			e.Status = statusSaved
		}
	}
	if s.board.set(take); taken {
		return nil
	}
	return s.lookAtOutbox(take) // it has overtaken the news that the letter is queued
}

func (e *entry) hasFile(number uint64) bool {
	return slices.ContainsFunc(e.Files, func(f file) bool { return f.Number == number })
}

// number gives a part the number on its receipt, which may have come before.
func (e *entry) number(saved lanternpost.Saved) {
	if isNew := saved.File == 0 && e.Message == 0 || saved.File != 0 && !e.hasFile(saved.File); isNew && saved.Warning != "" {
		e.Warning = saved.Warning
	}
	if saved.File == 0 {
		e.Message = saved.Message
	} else if i := slices.Index(e.Files, file{Name: saved.Name, Size: saved.Size}); i >= 0 && !e.hasFile(saved.File) {
		e.Files[i].Number = saved.File
	}
}

// whileNothingLeaves holds up the sending of this run and of any other during do.
func (s *session) whileNothingLeaves(ctx context.Context, do func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.life, cancel)()
	return s.whileOpen(func() error {
		return s.sending.suspend(func() error {
			if done, err := s.opened.AskTurn(ctx, stoppingTurn, watchStep); err == nil { // a full disk must not keep a letter from being stopped
				defer done()
			}
			return do(ctx)
		})
	})
}

// takeBack is for use within whileNothingLeaves.
func (s *session) takeBack(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(ctx, s.stopPatience)
	defer cancel()
	if found, err := s.talk.Cancel(ctx, id); errors.Is(err, context.DeadlineExceeded) {
		return errNotStopped
	} else if err != nil || !found {
		return cmp.Or(err, errNotQueued)
	}
	s.receiving.wake() // what has arrived of it may be answered
	return s.lookAtOutbox(nil)
}

// awaitReceipt returns a letter's entry once it is no longer queued, or sending has met trouble, or ctx has ended.
func (s *session) awaitReceipt(ctx context.Context, letter entry) entry {
	_ = s.board.await(ctx, func(v *view) bool { // its status is the answer
		e := v.find(letter.Letter, "")
		if e != nil {
			letter = e.clone()
		}
		return e == nil || e.Status != statusQueued || v.Loss != nil || v.Problems[s.sending.name] != ""
	})
	return letter
}
