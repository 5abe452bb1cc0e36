package reporter

import (
	"cmp"
	"context"
	"errors"

	"lanternpost/inbox"
)

// ErrChanged means that nothing was done, since a source's tips are no longer those that the reporter was shown.
var ErrChanged = errors.New("the tips have changed since you looked, so nothing was done")

// Ban shuts a source out, or lets it in again. It needs one of the source's tips.
func (d *Desk) Ban(ctx context.Context, id inbox.StreamID, banned bool) error {
	t := d.Thread(id)
	if err := t.findAddress(ctx); err != nil {
		return err
	}
	return d.Remote.Proving(t.proof).Ban(ctx, id, banned)
}

// Delete deletes this reporter's tips in a stream, with the replies and the notes about them, if the source still has the given [History.Mark].
// With ban, it first shuts the source out.
func (d *Desk) Delete(ctx context.Context, id inbox.StreamID, mark string, ban bool) error {
	t := d.Thread(id)
	own, others, unread := t.Own(ctx)
	history := t.historyOf(ctx, inbox.Stream{Messages: -1}, nil) // afterwards, so that it has any new tip that is among those
	if unread != nil && len(own) == 0 {
		return unread
	} else if history.Mark() != mark {
		return cmp.Or(history.Unread, ErrChanged)
	}
	if ban && len(own) > 0 {
		if err := d.Remote.Proving(t.proof).Ban(ctx, id, true); err != nil {
			return err
		}
	}
	if err := t.DeleteAllButMessages(ctx); err != nil {
		return err
	}
	for _, tip := range own {
		if err := tip.Remote.Delete(ctx, tip.Ref); err != nil && !errors.Is(err, inbox.ErrNotFound) {
			return err
		}
	}
	if unread != nil {
		return unread
	}
	return t.FinishDeleting(ctx, others)
}

// FinishDeleting deletes the notes about the stream that this reporter can open. Call it once the tips are gone, whose keys they may hold.
// While the stream holds others' messages, it leaves the notes that say who has the source.
func (t *Thread) FinishDeleting(ctx context.Context, others int) error {
	if t.spared && others == 0 { // there were too many tips to prove at once
		if err := t.DeleteAllButMessages(ctx); err != nil {
			return err
		}
	}
	for _, note := range t.notes {
		if others > 0 && note.Turn > 0 {
			continue
		}
		if err := t.remote.Proving(note.Proof).Withdraw(ctx, inbox.NotesStream, note.Ref); err != nil && !errors.Is(err, inbox.ErrNotFound) {
			return err
		}
	}
	return nil
}
