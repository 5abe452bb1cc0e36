package conversation

import (
	"crypto/hmac"
	"crypto/sha256"
	"io"
	"slices"

	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

const maxFormerReporters = 2 * seal.MaxReporters

// TakeReporters replaces the reporters of a sealed conversation.
func (c *Conversation) TakeReporters(cards seal.Cards) {
	former := slices.DeleteFunc(slices.Concat(c.formerReporters, c.Reporters), func(card seal.Card) bool { return slices.Contains(cards, card) })
	c.Reporters, c.formerReporters = cards, former[max(0, len(former)-maxFormerReporters):]
}

// OpenReply opens what one of the reporters has signed, and also returns the print of its envelope.
// A former reporter's key may have been stolen, so it vouches only for the very envelopes that were shown before.
func (c *Conversation) OpenReply(envelope io.ReadSeeker, isFile bool) (reply seal.Reply, whole message.Print, err error) {
	digest := hmac.New(sha256.New, []byte(c.digest("lanternpost opened envelope")))
	if _, err := io.Copy(digest, envelope); err != nil {
		return reply, whole, err
	} else if _, err := envelope.Seek(0, io.SeekStart); err != nil {
		return reply, whole, err
	}
	keys := c.Sealer()
	if whole, keys.Former = message.Print(digest.Sum(nil)), c.formerReporters; c.HasOpened(whole) {
		keys.Reporters = slices.Concat(keys.Reporters, keys.Former)
	}
	reply, err = keys.OpenReply(envelope, isFile)
	return reply, whole, err
}

// NoteOpened records the print of an envelope whose content was shown.
func (c *Conversation) NoteOpened(envelope message.Print) { c.opened.take(envelope, maxReplies) }

// HasOpened reports whether it was.
func (c *Conversation) HasOpened(envelope message.Print) bool {
	_, known := c.opened.numberOf(envelope)
	return known
}

// NoteSigned records the number under which a reporter's reply was shown.
func (c *Conversation) NoteSigned(reply Numbered) { c.signed.add(reply, maxReplies) }

// SignedAs returns that number.
func (c *Conversation) SignedAs(reply message.Print) (_ uint64, shown bool) {
	return c.signed.numberOf(reply)
}
