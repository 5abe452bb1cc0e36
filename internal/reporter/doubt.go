package reporter

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"lanternpost/inbox"
	"lanternpost/internal/seal"
)

// Why a colleague may have a source, although [Thread.Turn] does not say so.
var (
	ErrStrangersTake = errors.New("somebody who is not in the invitation that you last checked has taken this source, so run `lanternpost reporter check` on the new invitation")
	ErrMayBeTaken    = errors.New("a colleague may have taken this source in a note that you cannot read, so ask them, or take it yourself on the page, which tells them")
)

// claimSubject is that of every claim.
const claimSubject = "claim"

// turnSubject is known only to those who have opened one of a stream's tips.
func turnSubject(streamProof string) string { return "turn " + streamProof }

// subject tells the colleagues who cannot open a note just enough that no deletion and Take pass each other.
func (s Said) subject() seal.Subject {
	switch {
	case s.Deleting != nil:
		return seal.NewSubject(claimSubject)
	case s.Turn > 0:
		return seal.NewSubject(turnSubject(s.StreamProof))
	}
	return seal.NewSubject(rand.Text())
}

// Doubt returns why a Take that the reporter is not shown cannot be ruled out, or nil.
// Open the stream's tips first, and count its other messages.
func (t *Thread) Doubt(others int) error {
	s := t.standing()
	if owner := s.strangers.Owner; owner != "" && owner != t.desk.Name() && s.strangers.Turn >= s.last.Turn {
		return ErrStrangersTake
	}
	// A Take is sealed for those who shared a tip with its writer then, as far as the writer knew them. A later turn that its writer can read replaces it.
	sharers, _ := t.sharers()
	isUnheard := slices.ContainsFunc(sharers, func(c seal.Card) bool { return !slices.Contains(s.last.To, c.ID()) })
	if slices.ContainsFunc(t.unopened, func(note Note) bool {
		if note.Subject == nil { // an earlier release's may be about any source
			return others > 0 && isUnheard
		}
		return t.isHiddenTurn(note) && (isUnheard || note.Ref.Number > s.last.Ref.Number)
	}) {
		return ErrMayBeTaken
	}
	return nil
}

func (t *Thread) isHiddenTurn(unopened Note) bool { return unopened.Subject.Is(turnSubject(t.proof)) }

// retake repeats the reporter's Takes that an earlier release has made, since those have no subject.
func (d *Desk) retake(ctx context.Context) {
	for id, source := range d.known() {
		if source.TakenBy != d.Name() || source.Stale || source.Tips == 0 || d.retaken[id] ||
			slices.ContainsFunc(d.Thread(id).notes, func(note Note) bool { return note.Turn > 0 && note.Subject != nil }) {
			continue
		}
		d.retaken[id] = true // if this fails, the next run tries again
		d.takeAgain(ctx, id)
	}
}

func (d *Desk) takeAgain(ctx context.Context, id inbox.StreamID) {
	if t, _, err := d.look(ctx, id); err == nil {
		if turn, owner := t.Turn(); owner == d.Name() {
			_ = d.Assign(ctx, id, turn, owner)
		}
	}
}
