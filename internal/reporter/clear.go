package reporter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternpost/inbox"
)

// Why a source is not deleted or banned.
var (
	ErrChanged     = errors.New("something has come or gone since you looked, so nothing was done")
	ErrOnlyWaiting = errors.New("it has no tip left, and a reply stays until the source has fetched it or you withdraw it")
	ErrRepliesStay = errors.New("its tips are deleted, but some of its replies stay, which only their writers or the inbox's operator can withdraw")
	errCannotBan   = fmt.Errorf("a ban needs one of the source's tips and none is left, so nothing was done%.0w", ErrNoTip)
)

// look reads a source afresh for an act, and fails unless all that could be read is as it was shown.
func (d *Desk) look(ctx context.Context, id inbox.StreamID) (*Thread, History, error) {
	if err := d.readNewNotes(ctx); err != nil {
		return nil, History{}, err
	}
	t := d.Thread(id)
	history := t.readAll(ctx)
	if history.Unread != nil && !isDamage(history.Unread) {
		return nil, history, history.Unread
	} else if d.shown.Mark != "" && history.Mark() != d.shown.Mark {
		return nil, history, ErrChanged
	}
	return t, history, nil
}

// Ban shuts a source out, or lets it in again. It needs one of the source's tips.
func (d *Desk) Ban(ctx context.Context, id inbox.StreamID, banned bool) error {
	var err error
	t := d.Thread(id)
	if d.shown.Mark != "" {
		t, _, err = d.look(ctx, id)
	} else { // the first tip is enough, however many a flood has added
		_, err = t.HasTip(ctx)
	}
	if err != nil {
		return err
	}
	return t.ban(ctx, banned)
}

func (t *Thread) ban(ctx context.Context, banned bool) error {
	if t.proof == "" {
		return errCannotBan
	}
	return t.remote.Proving(t.proof).Ban(ctx, t.stream, banned)
}

// Delete deletes the tips that a [History.Mark] covers, with the replies and the notes about them, if the source still has that mark.
// With ban, it first shuts the source out. It fails with any [Thread.Doubt].
func (d *Desk) Delete(ctx context.Context, id inbox.StreamID, mark string, ban bool) error {
	claim, err := d.Claim(ctx, id)
	if err != nil {
		return err
	}
	defer claim.Release(ctx)
	return claim.Delete(ctx, id, mark, Also{Ban: ban})
}

// Also is what a deletion does before it takes the tips.
type Also struct {
	Ban bool
	// Withdraw takes the replies that the source has not confirmed, as a codename never does.
	Withdraw bool
}

// Delete is [Desk.Delete] for one of the claim's sources.
func (c *Claim) Delete(ctx context.Context, id inbox.StreamID, mark string, also Also) error {
	if mark == "" {
		return ErrChanged
	}
	t, history, err := c.desk.Within(Shown{Mark: mark}).look(ctx, id)
	if err != nil {
		return err
	}
	t.claimed = true
	others := 0
	for _, e := range history.Entries {
		if e.Kind == KindTip && !e.isOwn {
			others++
		}
	}
	if doubt := t.Doubt(others); doubt != nil {
		return doubt
	}
	if err := c.Step(ctx, t, func(ctx context.Context) error {
		if also.Ban {
			if err := t.ban(ctx, true); err != nil {
				return err
			}
		}
		return t.DeleteAllButMessages(ctx)
	}); err != nil {
		return err
	}
	own, waiting := 0, history.waiting()
	if also.Withdraw {
		if waiting, err = c.Withdraw(ctx, t, waiting); err != nil {
			return err
		}
	}
	var refusal error // of one tip, which must not keep the others
	for _, e := range history.Entries {
		if e.Kind == KindTip && e.isOwn {
			own++
			if err := c.Step(ctx, t, func(ctx context.Context) error { return t.remote.Proving(t.proof, t.proofs[e.Ref]).Delete(ctx, e.Ref) }); errors.Is(err, inbox.ErrForbidden) {
				refusal = err
			} else if err != nil && !errors.Is(err, inbox.ErrNotFound) {
				return err
			}
		}
	}
	if err := cmp.Or(refusal, history.unlisted); err != nil {
		return err
	} else if own == 0 && !also.Withdraw && slices.ContainsFunc(history.Entries, func(e Entry) bool { return e.isWaiting() && e.Hidden == nil }) {
		return ErrOnlyWaiting
	} else if err := t.FinishDeleting(ctx, others); err != nil || waiting == nil || !also.Withdraw {
		return err
	}
	return fmt.Errorf("%w (%d in all)", ErrRepliesStay, len(waiting))
}

func (h History) waiting() (replies []inbox.Reply) {
	for _, e := range h.Entries {
		if e.isWaiting() {
			replies = append(replies, *e.Reply)
		}
	}
	return replies
}

// Waiting returns the replies that the source has not confirmed, whether this reporter can read them or not.
func (t *Thread) Waiting(ctx context.Context) ([]inbox.Reply, error) {
	var h History
	if t.addAnswers(ctx, &h, true); h.Unread != nil && !isDamage(h.Unread) {
		return nil, h.Unread
	}
	return h.waiting(), nil
}

// Wrote reports whether a reply is this reporter's, and so can be withdrawn even once the tips are gone.
func (t *Thread) Wrote(reply inbox.Reply) bool {
	_, author, _ := t.OpenReply(reply)
	return author.By == t.desk.Name() && !author.Former
}

// Withdraw returns those of some replies that stay, since this reporter cannot read them or the inbox refuses. Call it before the tips go, since a colleague's reply takes their proofs.
func (c *Claim) Withdraw(ctx context.Context, t *Thread, replies []inbox.Reply) (refused []inbox.Reply, _ error) {
	for _, reply := range replies {
		// The inbox cannot protect a colleague's private reply once its tip has gone, so one that is not known to be readable gets no tips' proofs.
		remote := t.remote.Proving(t.replyProof(reply))
		if _, author, err := t.OpenReply(reply); author.By != "" || errors.Is(err, errUnknownWriter) {
			remote = t.provingTips(t.replyProof(reply))
		}
		err := c.Step(ctx, t, func(ctx context.Context) error { return remote.Withdraw(ctx, t.stream, reply.Ref) })
		if errors.Is(err, inbox.ErrForbidden) || errors.Is(err, inbox.ErrShared) {
			refused = append(refused, reply)
		} else if err != nil && !errors.Is(err, inbox.ErrNotFound) {
			return nil, err
		}
	}
	return refused, nil
}

// FinishDeleting deletes the notes about the stream that this reporter can open. Call it once the tips are gone, whose keys they may hold.
// While the stream holds others' messages, it leaves the notes that tell colleagues who has the source.
func (t *Thread) FinishDeleting(ctx context.Context, others int) error {
	if t.spared && others == 0 { // there were too many tips to prove at once
		if err := t.DeleteAllButMessages(ctx); err != nil {
			return err
		}
	}
	for _, note := range t.notes {
		if others > 0 && (note.Turn > 0 || note.Retracts != "") && len(note.To) > 1 || note.Deleting != nil {
			continue
		}
		if err := t.remote.Proving(note.Proof).Withdraw(ctx, inbox.NotesStream, note.Ref); err != nil && !errors.Is(err, inbox.ErrNotFound) {
			return err
		}
	}
	t.desk.changeIf(func() bool {
		_, had := t.desk.index.Private[t.stream]
		delete(t.desk.index.Private, t.stream)
		return had
	})
	return nil
}
