package conversation

import (
	"encoding/base64"
	"slices"

	"lanternpost/internal/message"
)

// maxUnconfirmed covers what four commands handle at a time. Each first confirms what the earlier ones have left.
const maxUnconfirmed = 4 * MaxFiles

// Confirmation is what tells the inbox that the source has a reply's content.
type Confirmation struct {
	Reply message.Position
	Size  int64
}

// NoteDownloaded records that a handler has had a reply's file, which the inbox may now be told.
func (c *Conversation) NoteDownloaded(file Confirmation) {
	c.downloads.take(replyPrint(file.Reply.Hash, false), maxReplies)
	c.unconfirmed = withFile(c.unconfirmed, file)
}

func withFile(files []Confirmation, file Confirmation) []Confirmation {
	if slices.Contains(files, file) {
		return files
	}
	return append(files[max(0, len(files)+1-maxUnconfirmed):], file)
}

// NoteSpoilt records a file that is worth another try, since the inbox may yet read or mend it.
func (c *Conversation) NoteSpoilt(file Confirmation) { c.spoilt = withFile(c.spoilt, file) }

// Spoilt returns the IDs of those files' replies.
func (c *Conversation) Spoilt() map[message.Hash]bool {
	ids := map[message.Hash]bool{}
	for _, file := range c.spoilt {
		ids[file.Reply.Hash] = true
	}
	return ids
}

// ForgetSpoilt is for those that have been saved since, or have gone.
func (c *Conversation) ForgetSpoilt(ids map[message.Hash]bool) {
	c.spoilt = slices.DeleteFunc(c.spoilt, func(file Confirmation) bool { return ids[file.Reply.Hash] })
}

// HasDownloaded reports whether one has.
func (c *Conversation) HasDownloaded(id message.Hash) bool {
	_, known := c.downloads.numberOf(replyPrint(id, false))
	return known
}

// Unconfirmed returns those of which the inbox may not have heard.
func (c *Conversation) Unconfirmed() []Confirmation { return slices.Clone(c.unconfirmed) }

// NoteConfirmed records that it has. The same change must store the marks that it gave for them.
func (c *Conversation) NoteConfirmed(files []Confirmation) {
	c.unconfirmed = slices.DeleteFunc(c.unconfirmed, func(file Confirmation) bool { return slices.Contains(files, file) })
}

func saveConfirmations(files []Confirmation) string {
	var raw []byte
	for _, file := range files {
		raw = message.Encode(raw, file)
	}
	return base64.RawURLEncoding.EncodeToString(raw)
}

func loadConfirmations(saved string) (files []Confirmation, _ error) {
	raw, err := base64.RawURLEncoding.DecodeString(saved)
	for err == nil && len(raw) > 0 {
		var file Confirmation
		file, raw, err = message.Decode[Confirmation](raw)
		files = append(files, file)
	}
	if err != nil {
		return nil, errDamagedNumbers
	}
	return files, nil
}
