package conversation

import (
	"slices"

	"lanternpost/internal/message"
)

// A repeat adds nothing at the inbox, whose copy keeps its first readers. Nothing records who those were.
// So a repeat has a warning unless one of its readers is known to have been a reporter for as long as the part can have been there.

const warningOnRepeat = "Warning: the inbox already had some of this letter under this key, and that may be sealed only for keys which the newsroom has since given up. " +
	"To be sure that the present reporters get it, send it under a new key."

// unknownGeneration stands for the changes of reporters that an earlier release has seen.
const unknownGeneration = "unknown"

// NoteReturn follows a codename's return, once the ledger has all that its earlier visits have sent. Nothing shows their release or their reporters.
func (c *Conversation) NoteReturn() (err error) {
	c.NoteEarlierNames(true)
	c.naming.InheritedFiles = c.FilesSaved()
	c.naming.InheritedTexts, err = c.saved().LastText()
	return err
}

// warningFor returns any warning for a part that the inbox had had before, by its number in the ledger.
func (s *Sending) warningFor(c *Conversation, kind message.ItemKind, number uint64) string {
	inherited := c.naming.InheritedFiles
	if kind == message.ItemMessage {
		inherited = c.naming.InheritedTexts
	}
	hasFounder := slices.ContainsFunc(c.digestsOf(s.readers), func(card string) bool { return slices.Contains(c.naming.Founders, card) })
	if s.readers == nil || number > inherited && hasFounder && c.naming.Generation == "" {
		return ""
	}
	return warningOnRepeat
}

func (q queued) warning() string {
	if q.Warned {
		return warningOnRepeat
	}
	return ""
}

// WarningOf returns any warning that the receipts of a letter may have had, whichever program has taken it out of the outbox.
func (c *Conversation) WarningOf(t Ticket) string {
	if c.warned.mayHaveTaken(t.record, t.warned) {
		return warningOnRepeat
	}
	return ""
}
