// Package conversation is the file that lets a source's commands carry on one
// stream: its state, and what interrupted sends have left unfinished.
package conversation

import (
	"crypto/sha256"
	"encoding/hex"

	"lanternpost/internal/message"
)

// Conversation is what the file holds.
type Conversation struct {
	State message.State
	// These have digests of the addresses and the keys from which the inbox has handed over, oldest first.
	former, formerKeys []string
	// sends has the records of the sends that have yet to save all their parts, oldest first.
	sends []record
	// round goes up when a reply is shown while a send is unfinished. A send is repeated only within its round.
	round uint64
	// unrepeatable is set once the record of an interrupted send is gone. It stays set, since nothing is left to show which later send is its repeat.
	unrepeatable bool
	shown        shownReplies
}

func (c *Conversation) digest(of string) string {
	digest := sha256.Sum256(append(c.State.Secret[:], of...))
	return hex.EncodeToString(digest[:12])
}

// Answered reports whether the inbox is known to have had anything of the conversation.
func (c *Conversation) Answered() bool {
	return c.State.Saved.Number > 0 || c.State.Taken.Number > 0 || c.State.File.Number > 0
}

// AdoptInto moves a state on to the inbox's last message, unless another command has saved one since. The inbox
// has then not been asked for that one, and may have another in its place.
func (c *Conversation) AdoptInto(reached *message.State, held message.Position) {
	if held.Number > reached.Saved.Number && reached.Saved == c.State.Saved {
		c.passOver()
		reached.Adopt(held)
	}
}

// passOver follows the news that the inbox has a message for which no command has had a receipt. An interrupted send of
// version 1 may have left it, and no later send can tell if it repeats that. A text that is recorded in its place may never have arrived.
func (c *Conversation) passOver() {
	if beganInVersion1 := c.State.Expiry != 0; beganInVersion1 {
		c.unrepeatable = true
	}
}

// Advance takes from reached what is further on, since another command may have got further still.
// began is the state that reached grew from, or an earlier reached that Advance has accepted.
func (c *Conversation) Advance(began, reached message.State) error {
	if err := c.Follow(began, reached); err != nil {
		return err
	}
	// The loss was worked out from began, which lacks what other commands have done since. A stream that is opened afresh tells it all.
	if reached.Losses > min(began.Losses, c.State.Losses) && !began.Covers(c.State) {
		return nil
	}
	reached.Inbox, reached.Former = c.State.Inbox, c.State.Former
	c.State = c.State.Merge(reached)
	return nil
}
