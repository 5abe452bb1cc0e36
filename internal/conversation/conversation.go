// Package conversation is the file that lets a source's commands carry on one
// stream: its state, and what interrupted sends have left unfinished.
package conversation

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"

	"lanternpost/internal/message"
)

// maxFormer bounds the earlier addresses that are remembered. The first always is.
const maxFormer = 16

// ErrOldKey means that another command has seen the inbox hand over to a key that this one has not met.
var ErrOldKey = errors.New("the inbox has changed its key, and this command was still using the old one")

// Conversation is what the file holds.
type Conversation struct {
	State message.State
	// former has digests of the addresses that its inbox had before, oldest first.
	former []string
	// sends has the records of the sends that have yet to save all their parts, oldest first.
	sends []record
	// round goes up when a reply is shown while a send is unfinished. A send is repeated only within its round.
	round uint64
	// unrepeatable is set once the record of an interrupted send is gone, until the next send has said so.
	unrepeatable bool
}

func (c *Conversation) digest(of string) string {
	digest := sha256.Sum256(append(c.State.Secret[:], of...))
	return hex.EncodeToString(digest[:12])
}

// Answered reports whether the inbox is known to have had anything of the conversation.
func (c *Conversation) Answered() bool {
	return c.State.Saved.Number > 0 || c.State.Taken.Number > 0 || c.State.File.Number > 0
}

// Knows reports whether address is the inbox's, or was before the conversation followed it to another.
func (c *Conversation) Knows(address message.Address) bool {
	return address == c.State.Inbox || slices.Contains(c.former, c.addressName(address))
}

func (c *Conversation) addressName(address message.Address) string {
	return c.digest(address.String())
}

// remember keeps an address that the conversation may just have left.
func (c *Conversation) remember(address message.Address) {
	if c.Knows(address) {
		return
	}
	if len(c.former) >= maxFormer {
		c.former = slices.Delete(c.former, 1, 2)
	}
	c.former = append(c.former, c.addressName(address))
}

// Advance takes from reached what is further on, since another command may have got further still.
// began is the state that reached grew from, or an earlier reached that Advance has accepted.
func (c *Conversation) Advance(began, reached message.State) error {
	if err := c.Follow(began, reached); err != nil {
		return err
	}
	reached.Inbox, reached.Former = c.State.Inbox, c.State.Former
	c.State = c.State.Merge(reached)
	return nil
}

// Follow takes only the inbox's key and place from reached. A change that another command has stored since
// began stands, so none is ever undone, and whoever holds a key that the conversation has left gets ErrOldKey.
func (c *Conversation) Follow(began, reached message.State) error {
	if key := c.State.Inbox.Key; key != began.Inbox.Key && key != reached.Inbox.Key {
		return ErrOldKey
	}
	c.State.Inbox.Key = reached.Inbox.Key
	if c.State.Inbox.HostPort == began.Inbox.HostPort && c.State.Former == began.Former {
		c.State.Inbox.HostPort, c.State.Former = reached.Inbox.HostPort, reached.Former
	}
	return nil
}
