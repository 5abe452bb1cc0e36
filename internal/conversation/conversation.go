// Package conversation is the file that lets a source carry on one stream: its state and its outbox. It also has the logic
// that sends and receives through that file. A command, here, is any call of a lanternpost.Conversation, in whichever process.
package conversation

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"

	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

// Conversation is what the file holds.
type Conversation struct {
	State message.State
	// ownerSecret is zero unless the inbox has seen the stream's.
	ownerSecret message.Secret
	// Reporters, unless it is nil, are those for whom all is sealed. replyKey then opens the replies.
	Reporters seal.Cards
	replyKey  *seal.ReplyKey
	Newsroom  Newsroom
	// formerReporters has the cards that it has given up, oldest first.
	formerReporters seal.Cards
	naming          naming
	// items has the texts and files that the inbox is known to have had, and handled the replies that the source has had.
	items, handled List
	earlierReplies earlierReplies
	// savedHead and items are the ledger of what the inbox has had. left has the numbers of the letters that the outbox has delivered.
	savedHead message.LedgerHead
	left      List
	setbacks  setbacks
	withheld  withholding
	// unconfirmed has the handled replies of which the inbox has yet to hear that the source has their content.
	unconfirmed []Confirmation
	// These have digests of the addresses from which the inbox has handed over, and those keys, oldest first. Earlier releases stored digests of the keys too.
	former, formerKeys []string
	// outbox has the queued letters, and keys those that commands have drawn for sends which are unfinished. Both are oldest first.
	outbox []queued
	keys   []drawnKey
	// cancels has the records' random IDs of the letters that were cancelled, and warned of those that were saved with a warning.
	cancels, warned numbering
	// tries counts the sends and the cancelled letters that may have arrived. It is stored only until the inbox has answered.
	tries uint64
	// These are what earlier releases have left: their unfinished sends, the parts of those that letters have taken over, and their saved letters.
	earlierSends []earlierSend
	round        lastRound
	carried      []carried
	letters      numbering
	earlier      bool
	// version is that of the file from which it was read.
	version int
}

// IsEarlier reports whether it was read from an earlier version's file, which that version cannot read once it is changed.
func (c *Conversation) IsEarlier() bool { return c.earlier }

func (c *Conversation) digest(of string) string {
	digest := sha256.Sum256(append(c.State.Secret[:], of...))
	return hex.EncodeToString(digest[:12])
}

// Answered reports whether the inbox is known to have had anything of the conversation.
func (c *Conversation) Answered() bool {
	return c.State.Saved.Number > 0 || c.State.Received() > 0 || c.handled.Len() > 0 || c.FilesSaved() > 0
}

// Used reports whether an inbox may have had, or is about to get, a text or a file of the conversation.
func (c *Conversation) Used() bool {
	return c.Answered() || len(c.outbox) > 0 || c.tries > 0 || c.State.Losses > 0 || c.beganInVersion1()
}

// AdoptInto moves a state on to the inbox's last message, unless another command has saved one since. The inbox
// has then not been asked for that one, and may have another in its place.
func (c *Conversation) AdoptInto(reached *message.State, held message.Position) {
	if held.Number > reached.Saved.Number && reached.Saved == c.State.Saved {
		reached.Adopt(held) // even its own unfinished text, for which another copy of the file may have had a receipt
	}
}

func (c *Conversation) beganInVersion1() bool { return c.State.Expiry != 0 }

// Advance adds what one command has done, from began to reached, to what the others have. If one of them has stored a
// loss meanwhile, their Losses differ afterwards. Only PassLoss stores one, so if reached has passed a loss, it fails with message.ErrOvertaken.
func (c *Conversation) Advance(began, reached message.State) error {
	if reached.Losses != began.Losses {
		return message.ErrOvertaken
	}
	return c.advance(began, reached)
}

func (c *Conversation) advance(began, reached message.State) error {
	if err := c.Follow(began, reached); err != nil {
		return err
	}
	inbox, former := c.State.Inbox, c.State.Former
	err := c.State.Apply(began, reached)
	if c.State.Inbox, c.State.Former = inbox, former; errors.Is(err, message.ErrOvertaken) {
		return nil // it has taken all that is safe
	}
	return err
}
