package conversation

import (
	"errors"
	"slices"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

// maxFormer bounds the earlier addresses, and the earlier keys, that are remembered. The first always is.
const maxFormer = 16

// ErrOldKey means that another command has taken the conversation to a key that this one has not met.
var ErrOldKey = errors.New("the inbox has changed its key, and this command was still using the old one")

// Knows reports whether address is the inbox's, one from which the inbox itself has handed over, or an earlier place of the same key.
func (c *Conversation) Knows(address message.Address) bool {
	return address == c.State.Inbox || slices.Contains(c.former, c.digest(address.String()))
}

// IsHandedOverTo reports whether a succession leads to address from a key that the conversation has had, at a place that it knows.
func (c *Conversation) IsHandedOverTo(address message.Address, succession [][]byte) bool {
	return slices.ContainsFunc(append([]string{c.State.Inbox.Key.String()}, c.formerKeys...), func(known string) bool {
		key, isDigest := keys.ParseID(known)
		samePlace := address.HostPort == c.State.Inbox.HostPort || c.Knows(message.Address{Key: key, HostPort: address.HostPort})
		return isDigest == nil && samePlace && message.Succeeds(succession, key, address.Key)
	})
}

// KnowsPlace reports whether the inbox's present key has been at hostPort.
func (c *Conversation) KnowsPlace(hostPort string) bool {
	return c.Knows(message.Address{Key: c.State.Inbox.Key, HostPort: hostPort})
}

// Corrects reports whether address mends a slip in a first one that has never answered. With
// both its key and its place new, it could be another inbox, which must not be shown this stream.
func (c *Conversation) Corrects(address message.Address) bool {
	return !c.Answered() && !c.Knows(address) && (address.Key == c.State.Inbox.Key || address.HostPort == c.State.Inbox.HostPort)
}

// MoveTo takes an address on the source's word. A key that the inbox has given up stands for its present one.
func (c *Conversation) MoveTo(address message.Address) {
	if key := address.Key.String(); slices.Contains(c.formerKeys, key) || slices.Contains(c.formerKeys, c.digest(key)) {
		c.Learn(address)
		address.Key = c.State.Inbox.Key
	}
	if address.Key != c.State.Inbox.Key { // none of them has vouched for it
		c.former, c.formerKeys = nil, nil
	} else if left := c.digest(c.State.Inbox.String()); c.Answered() && !slices.Contains(c.former, left) { // the source's invitation still has it
		c.former = remembered(c.former, left)
	}
	c.State.Inbox, c.State.Former = address, ""
}

// Follow takes only the inbox's key and place from reached. A change that another command has stored since
// began stands, so none is ever undone, and whoever holds a key that the conversation has left gets ErrOldKey.
func (c *Conversation) Follow(began, reached message.State) error {
	before := c.State.Inbox
	if before.Key != began.Inbox.Key && before.Key != reached.Inbox.Key {
		return ErrOldKey
	}
	if c.State.Inbox.Key = reached.Inbox.Key; before.Key != reached.Inbox.Key {
		c.formerKeys = remembered(c.formerKeys, before.Key.String())
	}
	if before.HostPort == began.Inbox.HostPort && c.State.Former == began.Former {
		c.State.Inbox.HostPort, c.State.Former = reached.Inbox.HostPort, reached.Former
	}
	c.Learn(before)
	return nil
}

// Retire remembers keys from which the inbox has handed over to another, if that is the conversation's.
func (c *Conversation) Retire(retired []keys.ID, present keys.ID) {
	for _, key := range retired[max(0, len(retired)-maxFormer+1):] {
		if present == c.State.Inbox.Key && !slices.Contains(c.formerKeys, key.String()) {
			c.formerKeys = remembered(c.formerKeys, key.String())
		}
	}
}

// Learn remembers an address that is proved to be the inbox's. The stream may never have it, since it goes straight to the latest key.
func (c *Conversation) Learn(address message.Address) {
	if !c.Knows(address) {
		c.former = remembered(c.former, c.digest(address.String()))
	}
}

func remembered(earlier []string, latest string) []string {
	if len(earlier) >= maxFormer {
		earlier = slices.Delete(earlier, 1, 2)
	}
	return append(earlier, latest)
}
