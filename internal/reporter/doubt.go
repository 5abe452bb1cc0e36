package reporter

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"lanternpost/internal/seal"
)

// Why a colleague may have a source, although [Thread.Turn] does not say so.
var (
	ErrStrangersTake = errors.New("somebody who is not in the invitation that you last checked has taken this source, so run `lanternpost reporter check` on the new invitation, or if they have left, take it yourself on the page")
	ErrMayBeTaken    = errors.New("a colleague may have taken this source in a note that you cannot read, so ask them, or take it yourself on the page, which tells them")
	errTakenUnheard  = fmt.Errorf("a colleague may have taken this source in a note that you cannot read, and some of its readers are not in the invitation that you last checked, so run `lanternpost reporter check` on the new invitation%.0w", ErrMayBeTaken)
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

// unknownReader stands among a tip's readers for those whose cards the reporter lacks.
const unknownReader seal.CardID = "?"

func (t *Thread) readersOf(tip *seal.Opened) []seal.CardID {
	readers := t.known.Readers(tip)
	if len(readers) < len(tip.To) {
		return append(readers, unknownReader)
	}
	return readers
}

// Doubt returns why a Take that the reporter is not shown cannot be ruled out, or nil.
// Open the stream's tips first, and count its other messages.
func (t *Thread) Doubt(others int) error {
	// A Take is sealed for those who shared a tip with its writer then, as far as the writer knew them. Only a later turn that its writer can read replaces it.
	s := t.standing()
	sharers, _ := t.sharers()
	isUnheard := slices.ContainsFunc(sharers, func(c seal.Card) bool { return !slices.Contains(s.last.To, c.ID()) })
	hasStranger := t.tips.count(unknownReader) > 0 && !t.desk.knowsAllPresent.Load() // or else they have left
	stands := func(turn Note) bool { return turn.Ref.Number > s.last.Ref.Number || hasStranger }
	if owner := s.strangers.Owner; owner != "" && owner != t.desk.Name() && stands(s.strangers) {
		return ErrStrangersTake
	}
	switch hidden := slices.ContainsFunc(t.unopened, func(note Note) bool {
		if note.Subject == nil { // an earlier release's may be about any source
			return others > 0 && isUnheard
		}
		return t.isHiddenTurn(note) && (isUnheard || stands(note))
	}); {
	case hidden && hasStranger:
		return errTakenUnheard
	case hidden:
		return ErrMayBeTaken
	}
	return nil
}

// DoubtNow is Doubt outside a claim, which would have asked for the latest masthead.
func (t *Thread) DoubtNow(ctx context.Context, others int) error {
	if t.Doubt(others) != nil {
		_, _ = t.desk.present(ctx) // without it, the doubt stays
	}
	return t.Doubt(others)
}

func (t *Thread) isHiddenTurn(unopened Note) bool { return unopened.Subject.Is(turnSubject(t.proof)) }
