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

// NoteOpened records an envelope whose content was shown.
func (c *Conversation) NoteOpened(envelope Numbered) { c.opened.add(envelope, maxReplies) }

// HasOpened reports whether it was.
func (c *Conversation) HasOpened(envelope message.Print) bool {
	_, known := c.opened.numberOf(envelope)
	return known
}

// NoteAnnounced records the number of a sealed file under the name that it has at the inbox, if that has a part of its tag.
func (c *Conversation) NoteAnnounced(name string, number uint64) {
	if c.Reporters != nil && seal.IsFileName(name) && name != seal.FileName {
		c.opened.add(Numbered{c.printOfName(name), number}, maxReplies)
	}
}

// AnnouncedAs returns that number.
func (c *Conversation) AnnouncedAs(name string) (_ uint64, shown bool) {
	return c.opened.numberOf(c.printOfName(name))
}

// hasUnannouncedFile reports whether version 5 has saved a sealed file. It kept nothing by which AnnouncedAs could know that.
func (c *Conversation) hasUnannouncedFile() bool {
	unannounced, saved := map[uint64]bool{}, map[message.Print]bool{}
	for _, reply := range c.signed.known {
		unannounced[reply.Number] = true
	}
	for _, reply := range c.opened.known {
		delete(unannounced, reply.Number)
	}
	for _, file := range c.downloads.known {
		saved[file.Print] = true
	}
	return slices.ContainsFunc(c.replies.known, func(reply Numbered) bool { return unannounced[reply.Number] && saved[reply.Print] })
}

func (c *Conversation) printOfName(name string) message.Print {
	sum := sha256.Sum256([]byte(c.digest(name)))
	return message.Print(sum[:])
}

// WasSigned reports whether the content of the reply with a number was shown.
func (c *Conversation) WasSigned(number uint64) bool {
	return slices.ContainsFunc(c.signed.known, func(reply Numbered) bool { return reply.Number == number })
}

// NoteSigned records the number under which a reporter's reply was shown.
func (c *Conversation) NoteSigned(reply Numbered) { c.signed.add(reply, maxReplies) }

// SignedAs returns that number.
func (c *Conversation) SignedAs(reply message.Print) (_ uint64, shown bool) {
	return c.signed.numberOf(reply)
}
