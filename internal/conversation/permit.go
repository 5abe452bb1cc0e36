package conversation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

var (
	// A copy has only envelopes, so it cannot be sealed anew.
	errFormerKey     = fmt.Errorf("a queued letter is %w: cancel it, and queue it again", ErrFormerKey)
	errSentFormerKey = fmt.Errorf("the letter was stopped, since it is %w", ErrFormerKey)
	errNoReaderLeft  = fmt.Errorf("a queued letter is %w: cancel it, and queue it again under a new key", ErrNoReaderLeft)
	// ErrNoReaderLeft is the ErrFormerKey of a letter that no present reporter can open. A repeat under its key would leave out what is saved of it.
	ErrNoReaderLeft = fmt.Errorf("%w, and for no other", ErrFormerKey)
	// ErrFormerKey is why a letter must not leave. That key may be lost, or a thief's.
	ErrFormerKey = fmt.Errorf("sealed for a reporter's key that the conversation has given up%.0w", ErrUnreadable)
	// ErrFormerReporters means that an invitation would take the conversation back to such a key.
	ErrFormerReporters = errors.New("the invitation has a reporter's key that this conversation has given up, so it is probably an old one")
)

// HasDropped reports whether the conversation once had one of those keys, and has it no longer.
func (c *Conversation) HasDropped(cards seal.Cards) bool {
	return slices.ContainsFunc(cards, func(card seal.Card) bool { return slices.Contains(c.formerReporters, card) })
}

func (c *Conversation) hasGivenUp(readers seal.Cards) bool {
	return slices.ContainsFunc(readers, func(card seal.Card) bool { return !slices.Contains(c.Reporters, card) })
}

func (s *Sending) checkReaders(c *Conversation) error {
	hasReader := slices.ContainsFunc(s.readers, func(card seal.Card) bool { return slices.Contains(c.Reporters, card) })
	switch queued := s.Letter() != ""; {
	case !c.hasGivenUp(s.readers):
		return nil
	case queued && hasReader:
		return errFormerKey
	case queued:
		return errNoReaderLeft
	case !hasReader:
		return fmt.Errorf("the letter was stopped, since it is %w", ErrNoReaderLeft)
	}
	return errSentFormerKey
}

// Permit returns a check that fails once the conversation is forgotten, or has given up a key for which one of the sends is sealed.
// That also gives the inbox's present address. It is safe for concurrent use, and reads the file only if it has changed.
func (f *File) Permit(sends ...*Sending) func() (message.Address, error) {
	var mu sync.Mutex
	f = f.Another()
	changed, permitted := f.storage.watch(), false
	return func() (message.Address, error) {
		mu.Lock()
		defer mu.Unlock()
		if !changed() && permitted {
			return f.State.Inbox, nil
		}
		err := f.Reload()
		for _, s := range sends {
			err = cmp.Or(err, s.checkReaders(&f.Conversation))
		}
		permitted = err == nil
		return f.State.Inbox, err
	}
}

// RecallTime is enough for a command that is not suspended to ask its Permit, and to take back what its circuits hold.
const RecallTime = 3 * time.Second

// AwaitRecalls follows the dropping of a key. It waits until the sends that are under way have ended, or for RecallTime.
func (f *File) AwaitRecalls() {
	brief, cancel := context.WithTimeout(context.Background(), RecallTime)
	defer cancel()
	jobs, _ := f.sendJobs()
	for _, job := range append(jobs, OutboxJob) {
		_ = f.GiveWay(brief, job, RecallTime) // the key is dropped all the same
	}
}
