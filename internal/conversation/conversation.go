// Package conversation is the file that lets a source's commands carry on one
// stream: its state, and what interrupted sends have left unfinished.
package conversation

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"lanternpost/internal/message"
)

const (
	// MaxFiles is the most files in one send.
	MaxFiles = 1000
	// maxUnfinished keeps the file small enough to read. Past it, the oldest are forgotten.
	maxUnfinished = 2 * MaxFiles
	// maxFormer bounds the earlier addresses that are remembered. The first always is.
	maxFormer = 16
)

// Conversation is what the file holds.
type Conversation struct {
	State message.State
	// unfinished has the parts of every send that has yet to report all of them saved, oldest first.
	unfinished []part
	// former has digests of the addresses that its inbox had before, oldest first.
	former []string
}

// part is a text or a file of a send. Sent again in the same way, it is one that the inbox recognises.
type part struct {
	Name      string           // a digest of the text, or of the file's path
	After     message.Position // what a text follows in the stream
	ResumeKey string           // a file's, and empty for a text
}

func (c *Conversation) fileName(path string) string {
	digest := sha256.Sum256(append(c.State.Secret[:], path...))
	return hex.EncodeToString(digest[:12])
}

// textName differs from every fileName, since no path holds a zero byte.
func (c *Conversation) textName(text []byte) string { return c.fileName("\x00" + string(text)) }

// begin returns the unfinished part that has fresh's name, or else adds fresh.
func (c *Conversation) begin(fresh part) part {
	if i := slices.IndexFunc(c.unfinished, func(p part) bool { return p.Name == fresh.Name }); i >= 0 {
		return c.unfinished[i]
	}
	c.unfinished = append(c.unfinished[max(0, len(c.unfinished)+1-maxUnfinished):], fresh)
	return fresh
}

func (c *Conversation) begun(name string) bool {
	return slices.ContainsFunc(c.unfinished, func(p part) bool { return p.Name == name })
}

func (c *Conversation) drop(name string) {
	c.unfinished = slices.DeleteFunc(c.unfinished, func(p part) bool { return p.Name == name })
}

// beginText returns the state from which to send text: at the place that an
// unfinished send gave it, or else at the end.
func (c *Conversation) beginText(text []byte) message.State {
	state := c.State
	state.Saved = c.begin(part{Name: c.textName(text), After: c.State.Saved}).After
	return state
}

// textSaved records that text has the place that follows after. No other text can have it.
func (c *Conversation) textSaved(text []byte, after message.Position) {
	name := c.textName(text)
	c.unfinished = slices.DeleteFunc(c.unfinished, func(p part) bool { return p.ResumeKey == "" && p.After == after && p.Name != name })
}

// DropText makes the next SendText of this text a new message.
func (c *Conversation) DropText(text []byte) { c.drop(c.textName(text)) }

// BeginFile returns the resume key of the file at path: an unfinished send's, or else a new one.
func (c *Conversation) BeginFile(path string) string {
	return c.begin(part{Name: c.fileName(path), ResumeKey: rand.Text()}).ResumeKey
}

// DropFile makes the next BeginFile of this path a new upload.
func (c *Conversation) DropFile(path string) { c.drop(c.fileName(path)) }

// Answered reports whether the inbox is known to have had anything of the conversation.
func (c *Conversation) Answered() bool {
	return c.State.Saved.Number > 0 || c.State.Taken.Number > 0 || c.State.File.Number > 0
}

// Knows reports whether address is the inbox's, or was before the conversation followed it to another.
func (c *Conversation) Knows(address message.Address) bool {
	return address == c.State.Inbox || slices.Contains(c.former, c.addressName(address))
}

func (c *Conversation) addressName(address message.Address) string {
	return c.fileName(address.String())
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

// Advance takes from reached what is further on. Another command may have got further still.
func (c *Conversation) Advance(reached message.State) {
	c.State = c.State.Merge(reached)
}
