// Package conversation is the file that lets a source carry on one stream: its state, its outbox, and what interrupted
// sends have left unfinished. A command, here, is any call of a lanternpost.Conversation, in whichever process.
package conversation

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"

	"filippo.io/age"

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
	replyKey  *age.X25519Identity
	// formerReporters has the cards that it has given up, oldest first.
	formerReporters seal.Cards
	// items has the texts and files that the inbox is known to have had, and handled the replies that the source has had.
	items, handled List
	earlierReplies earlierReplies
	// files numbers those that were saved.
	files numbering
	// unconfirmed has the handled replies of which the inbox has yet to hear that the source has their content.
	unconfirmed []Confirmation
	// These have digests of the addresses from which the inbox has handed over, and those keys, oldest first. Earlier releases stored digests of the keys too.
	former, formerKeys []string
	// sends has the records of the sends and the queued letters that have yet to save all their parts, oldest first.
	sends []record
	// letters has those with a key that have left the outbox as saved.
	letters numbering
	// cancels has the records' random IDs of those that have left it as cancelled.
	cancels numbering
	// latestLoss is nil until one has been told.
	latestLoss *savedLoss
	// round goes up when a reply is shown while a send is unfinished. A send is repeated only within its round.
	round uint64
	// unrepeatable is set once the record of an interrupted send is gone. It stays set, since nothing is left to show which later send is its repeat.
	unrepeatable bool
	// cancelled is set if a letter was cancelled, which may have arrived. It is stored only until the inbox has answered.
	cancelled bool
	earlier   bool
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
	return c.State.Saved.Number > 0 || c.State.Received() > 0 || c.handled.Len() > 0 || c.files.last > 0
}

// Used reports whether an inbox may have had, or is about to get, a text or a file of the conversation.
func (c *Conversation) Used() bool {
	return c.Answered() || len(c.sends) > 0 || c.cancelled || c.unrepeatable || c.State.Losses > 0 || c.beganInVersion1()
}

// AdoptInto moves a state on to the inbox's last message, unless another command has saved one since. The inbox
// has then not been asked for that one, and may have another in its place.
func (c *Conversation) AdoptInto(reached *message.State, held message.Position) {
	if held.Number > reached.Saved.Number && reached.Saved == c.State.Saved {
		if held.Number > reached.Saved.Number+1 || !c.beganInVersion1() || !c.doubtTextsAfter(reached.Saved) {
			c.passOver()
		}
		reached.Adopt(held) // even its own unfinished text, for which another copy of the file may have had a receipt
	}
}

func (c *Conversation) beganInVersion1() bool { return c.State.Expiry != 0 }

// passOver follows the news that the inbox has a message for which no command has had a receipt. An interrupted send of
// version 1 may have left it, and no later send can tell if it repeats that.
func (c *Conversation) passOver() {
	c.unrepeatable = c.unrepeatable || c.beganInVersion1()
}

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
