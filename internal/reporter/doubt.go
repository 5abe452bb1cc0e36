package reporter

import (
	"errors"
	"slices"

	"lanternpost/internal/seal"
)

// Why a colleague may have a source, although [Thread.Turn] does not say so.
var (
	ErrStrangersTake = errors.New("somebody who is not in the invitation that you last checked has taken this source, so run `lanternpost reporter check` on the new invitation")
	ErrMayBeTaken    = errors.New("a colleague may have taken this source unseen, since it has tips that you cannot read, so ask them, or take it yourself on the page, which tells them")
)

// Doubt returns why a Take that the reporter is not shown cannot be ruled out, or nil.
// Open the stream's tips first, and count its other messages.
func (t *Thread) Doubt(others int) error {
	s := t.standing()
	if owner := s.strangers.Owner; owner != "" && owner != t.desk.Name() && s.strangers.Turn >= s.last.Turn {
		return ErrStrangersTake
	}
	// A Take is sealed for those who shared a tip with its writer then. A later turn that its writer can read replaces it.
	sharers, _ := t.sharers()
	if others > 0 && t.hasUnopened && slices.ContainsFunc(sharers, func(c seal.Card) bool { return !slices.Contains(s.last.To, c.ID()) }) {
		return ErrMayBeTaken
	}
	return nil
}
