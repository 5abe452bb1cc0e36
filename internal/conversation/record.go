package conversation

import (
	"iter"
	"slices"

	"lanternpost/internal/message"
)

const (
	// MaxFiles is the most files in one send.
	MaxFiles = 1000
	// maxParts keeps the file small enough to read. Past it, the oldest sends are forgotten.
	maxParts = 2 * (MaxFiles + 1)
	// anyText names the text, if there was one, that version 1 sent before its unfinished files. It recorded only its place.
	anyText = "any text"
)

// record is what a send needs to be run again. The command holds the lock named ID for as long as it lives.
type record struct {
	ID string
	// Command is a digest of the text and the paths. It is empty if a version before 4
	// wrote the parts, or if a reply has closed the record.
	Command string
	// Anywhere is Command with each file's identity in the place of its path, or empty if one has none.
	Anywhere string
	// Readers is a digest of Command and of the keys for which its last run has sealed, if any.
	Readers string
	// Round is the one in which its first part was recorded, before which nothing of it had left.
	Round uint64
	// Losses is how many the conversation had passed by then.
	Losses uint32
	// MayDouble is set if its first run had a part in common with another command that had died.
	MayDouble bool
	// Letter is the ID of a letter in the outbox, and CopyKey opens its copy. No command owns its record, and no reply closes it.
	Letter, CopyKey string
	Parts           []part
}

func (r record) isQueued() bool { return r.Letter != "" }

// part is a text or a file of a send. Sent again in the same way, it is one that the inbox recognises.
type part struct {
	Name      string           // a digest of the text, or of the file's path
	Base      string           // a digest of the last element of a file's path
	Identity  string           // a digest of that and of a file's identity, as the command's last run found it
	Content   string           // a digest of what the file held then, or of the Print that a text has in its place
	After     message.Position // what a text follows in the stream
	Keyed     bool             // a text goes under its send's key, which keeps it apart from another command's equal one
	Salt      message.Salt     // did that before version 5
	Lost      bool             // the source has been told that the file, or the message in a text's place, is gone
	Doubted   bool             // the inbox has a message in a text's place, which may be one that version 1 left
	ResumeKey string           // a file's, and empty for a text
	Saved     bool             // the inbox has had all of the file
	Number    uint64           // on its latest receipt, or zero
	Inherited bool             // the key was another command's, which may have finished the file; or a text's place is that of anyText
}

func (p part) isText() bool { return p.ResumeKey == "" }

func (p part) follows(place message.Position) bool { return p.isText() && !p.Lost && p.After == place }

func (r *record) part(name string) *part {
	if i := slices.IndexFunc(r.Parts, func(p part) bool { return p.Name == name }); i >= 0 {
		return &r.Parts[i]
	}
	return nil
}

func (r *record) drop(name string) {
	r.Parts = slices.DeleteFunc(r.Parts, func(p part) bool { return p.Name == name })
}

func (r *record) set(p part) {
	r.drop(p.Name)
	r.Parts = append(r.Parts, p)
}

// close leaves only the uploads that a new command could carry on, and reports whether that lost a part.
func (r *record) close() bool {
	parts := len(r.Parts)
	r.Command, r.Anywhere, r.Readers = "", "", ""
	r.Parts = slices.DeleteFunc(r.Parts, func(p part) bool { return p.isText() || p.Saved })
	for i := range r.Parts {
		r.Parts[i].Identity, r.Parts[i].Content = "", ""
	}
	return len(r.Parts) < parts
}

// closeEarlier closes those of the records that are from an earlier round.
func (c *Conversation) closeEarlier(ids []string) {
	for _, id := range ids {
		if r := c.record(id); r.Round != c.round && r.close() {
			c.unrepeatable = true
		}
	}
}

func (c *Conversation) record(id string) *record {
	if i := slices.IndexFunc(c.sends, func(r record) bool { return r.ID == id }); i >= 0 {
		return &c.sends[i]
	}
	return nil
}

// placeTaken records that the text of one send follows after. No other text can have that place.
func (c *Conversation) placeTaken(id string, after message.Position) {
	for i := range c.sends {
		if r := &c.sends[i]; r.ID != id {
			r.Parts = slices.DeleteFunc(r.Parts, func(p part) bool { return p.follows(after) })
		}
	}
}

// doubtTextsAfter reports whether a send has recorded a text in a place that the inbox has filled.
// Until one of them has its receipt, every send is told that it may double.
func (c *Conversation) doubtTextsAfter(place message.Position) (found bool) {
	for p := range c.parts() {
		if p.follows(place) {
			p.Doubted, found = true, true
		}
	}
	return found
}

func (c *Conversation) hasDoubts() bool {
	for p := range c.parts() {
		if p.Doubted {
			return true
		}
	}
	return false
}

func (c *Conversation) parts() iter.Seq[*part] {
	return func(yield func(*part) bool) {
		for _, r := range c.sends {
			for i := range r.Parts {
				if !yield(&r.Parts[i]) {
					return
				}
			}
		}
	}
}

// keepUpload leaves an upload to one send alone.
func (c *Conversation) keepUpload(id, resumeKey string) {
	for i := range c.sends {
		if r := &c.sends[i]; r.ID != id {
			r.Parts = slices.DeleteFunc(r.Parts, func(p part) bool { return p.ResumeKey == resumeKey })
		}
	}
}

// prune drops the records of sends that are empty, and the oldest that are too many.
func (c *Conversation) prune() {
	parts := 0
	for i, r := range slices.Backward(c.sends) {
		if r.isQueued() {
			continue
		} else if parts += len(r.Parts); parts > maxParts {
			c.sends[i].Parts, c.unrepeatable = nil, true
		}
	}
	c.sends = slices.DeleteFunc(c.sends, func(r record) bool { return len(r.Parts) == 0 && !r.isQueued() })
}
