package conversation

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"slices"

	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

const (
	// MaxQueued is the most letters in an outbox. Each change of the file writes all their records.
	MaxQueued = 500
	// OutboxJob is the turn at taking letters out of the outbox.
	OutboxJob = "outbox"
	// maxLetters is how many cancelled or warned letters, and how many saved ones of earlier releases, are known again.
	maxLetters = 1024
)

// ErrOutboxFull means that a letter was not queued.
var ErrOutboxFull = fmt.Errorf("the outbox already has %d letters", MaxQueued)

// ErrCancelled means that an awaited letter has left the outbox, and is not known to be saved.
var ErrCancelled = errors.New("another call has cancelled a letter that was waiting to be sent")

// queued is the record of a letter in the outbox.
type queued struct {
	ID      string `toml:"id"` // random
	Letter  string `toml:"letter"`
	CopyKey string `toml:"copy_key"`
	// These are the numbers on its receipts so far.
	Text  uint64   `toml:"text,omitzero"`
	Files []uint64 `toml:"files,omitempty"`
	// TextPrint is in hexadecimal. TextHolds is one more than the count of losses under which the text had its receipt, if files follow it.
	TextPrint string `toml:"text_print,omitempty"`
	TextHolds uint32 `toml:"text_holds,omitzero"`
	// Warned says that the first receipt of some part has had a warning.
	Warned bool `toml:"warned,omitempty"`
	// FilesAmong is the last number that a saved file of it may have, if version 5 has left that open.
	FilesAmong uint64 `toml:"files_among,omitzero"`
	// Earlier is set if an earlier release has queued it, and Places has where that has sent its text.
	Earlier bool          `toml:"earlier,omitempty"`
	Places  []earlierPart `toml:"place,omitempty"`
	// ResumeKey is that under which an app's own stream has begun its only file.
	ResumeKey string `toml:"resume_key,omitempty"`
	// Lasting is set for a sealed letter whose names do not follow from its readers.
	Lasting bool `toml:"lasting,omitempty"`
	// Named says that such a stream has sent its text under the letter's key itself.
	Named bool `toml:"named,omitempty"`
}

// room leaves more for what a stream had on its way, since that can go into the outbox only all at once.
func (q queued) room() int {
	if q.Places != nil || q.ResumeKey != "" {
		return MaxQueued + message.WindowCount
	}
	return MaxQueued
}

// Queue returns a letter's ID once a copy of it is in the outbox. It adds none that is there already.
// Unless sealer is nil, the copy holds envelopes, so that every try sends the same bytes.
func (f *File) Queue(sealer *seal.Source, key string, text []byte, files []Enclosure) (id string, _ error) {
	return f.queue(sealer, key, text, files, queued{})
}

func (f *File) queue(sealer *seal.Source, key string, text []byte, files []Enclosure, r queued) (id string, _ error) {
	if err := f.Sweep(); err != nil { // a run that was killed may have left a copy in the room that this one needs
		return "", err
	}
	r.ID = rand.Text()
	note, unlock, err := f.holdCopy(r)
	if err != nil {
		return "", err
	}
	defer unlock()
	sum := sha256.New()
	p := packer{key: key, sum: sum, sealer: sealer, file: f, met: twins{}}
	var unwritten error
	if r.CopyKey, unwritten = p.writeCopy(note, text, files); !p.summed {
		return "", errors.Join(unwritten, f.storage.remove(note))
	}
	r.Letter, r.Lasting = f.idOfLetter(sum, sealer, key), sealer != nil
	added, spoilt := false, f.keyOfSpoiltCopy(r.Letter)
	err = f.Try(func(c *Conversation) error {
		if sealer != nil && c.hasGivenUp(sealer.Reporters) {
			return errSentFormerKey
		} else if old := c.queuedAs(r.Letter); old != nil && old.CopyKey == spoilt {
			if unwritten != nil {
				return unwritten
			}
			old.CopyKey = r.CopyKey
			return f.storage.move(note, f.copyOf(*old))
		} else if old != nil {
			return nil
		} else if len(c.outbox) >= r.room() {
			return ErrOutboxFull
		} else if unwritten != nil {
			return unwritten
		}
		c.outbox, added = append(c.outbox, r), true
		return nil
	})
	if added && err != nil {
		if added = !f.takeBack(r); added {
			err = fmt.Errorf("the letter may be in the outbox all the same: %w", err)
		}
	}
	if !added {
		err = errors.Join(err, f.storage.remove(note))
	}
	return r.Letter, err
}

// idOfLetter takes the digest of a letter's parts. A change of reporters leaves its ID alone, unless that keeps a queued copy from leaving.
func (f *File) idOfLetter(sum hash.Hash, sealer *seal.Source, key string) string {
	parts := string(sum.Sum(nil))
	if sealer == nil {
		return f.digest("\x0b" + parts + key)
	}
	fmt.Fprint(sum, sealer.Reporters)
	lasting, byReaders := f.digest(fmt.Sprintf("\x1a%q%q%q", parts, sealer.For, key)), f.digest("\x0b"+string(sum.Sum(nil))+key)
	if f.queuedAs(byReaders) != nil || f.savedEarlier(byReaders) {
		return byReaders
	} else if f.queuedAs(lasting) == nil {
		return lasting
	}
	if _, err := f.openSendable(lasting); errors.Is(err, ErrFormerKey) {
		return byReaders
	}
	return lasting
}

// takeBack follows an update that has failed, and may yet have added a letter. It reports whether the letter is out of the outbox.
func (f *File) takeBack(r queued) bool {
	if f.Reload() == nil && !f.hasRecord(r.ID) {
		return true
	}
	done, _ := f.storage.tryLock(OutboxJob)
	if done == nil { // a Flush may have it
		return false
	}
	defer done()
	_ = f.Update(func(c *Conversation) { // which may fail as late
		c.outbox = slices.DeleteFunc(c.outbox, func(other queued) bool { return other.ID == r.ID })
		c.cancels.take(letterPrint(r.ID), maxLetters)
	})
	return f.Reload() == nil && !f.hasRecord(r.ID)
}

// keyOfSpoiltCopy returns the CopyKey of a queued letter whose copy cannot be read to its end, or else "".
func (f *File) keyOfSpoiltCopy(id string) string {
	if r := f.queuedAs(id); r != nil && f.checkCopy(*r) != nil {
		return r.CopyKey
	}
	return ""
}

// queuedAs returns nil if the letter is not in the outbox.
func (c *Conversation) queuedAs(letter string) *queued {
	if i := slices.IndexFunc(c.outbox, func(r queued) bool { return r.Letter == letter }); i >= 0 {
		return &c.outbox[i]
	}
	return nil
}

func (c *Conversation) hasRecord(id string) bool {
	return slices.ContainsFunc(c.outbox, func(r queued) bool { return r.ID == id })
}

// comingAgain returns the numbers on the receipts of the texts and the files that the outbox sends again if they are lost.
func (c *Conversation) comingAgain() (texts, files []uint64) {
	for _, r := range c.outbox {
		if files = append(files, r.Files...); r.Text != 0 {
			texts = append(texts, r.Text)
		}
	}
	return texts, files
}

func letterPrint(id string) message.Print {
	sum := sha256.Sum256([]byte(id))
	return message.Print(sum[:])
}

// savedEarlier reports whether a letter of an earlier release is known to be saved. The inbox need not know its names.
func (c *Conversation) savedEarlier(id string) bool {
	_, saved := c.letters.numberOf(letterPrint(id))
	return saved
}

// Queued returns the IDs of the letters in the outbox, oldest first.
func (c *Conversation) Queued() (ids []string) {
	for _, r := range c.outbox {
		ids = append(ids, r.Letter)
	}
	return ids
}

// OpenLetter begins a run of one that Queued has listed.
func (f *File) OpenLetter(id string) (*Sending, error) {
	r := *f.queuedAs(id)
	sealed, err := f.storage.open(f.copyOf(r))
	if err != nil {
		return nil, unreadable(err)
	}
	letter, err := readCopy(sealed, r.CopyKey)
	if err != nil {
		return nil, unreadable(err)
	}
	if letter.text == nil && letter.files == nil { // only a stream's unsent message can be empty
		letter.text, letter.words = []byte{}, []byte{}
	}
	s := &Sending{Text: letter.text, Words: letter.words, For: letter.reporter, Files: letter.files, file: f, key: f.digestOfKey(cmp.Or(letter.key, id)), queued: r, readers: letter.readers}
	if letter.key == "" { // an earlier release has queued it, and has named its envelopes
		s.nameParts(nil)
	} else {
		s.nameParts(s.readers)
	}
	for i, file := range s.Files {
		if file.sealedName != "" {
			s.Files[i].resumeKey = s.digest("\x0e" + file.sealedName + letter.sealing)
		}
	}
	if r.ResumeKey != "" && len(s.Files) == 1 {
		s.Files[0].earlier.ResumeKey = r.ResumeKey
	} else if r.Named {
		s.textName = f.State.Secret.NameOf(letter.key, s.Text)
	}
	s.earlierText = f.carryText(s.key, s.Text, r.Places...)
	s.Problem = s.checkReaders(&f.Conversation)
	return s, nil
}

// CheckLosses returns message.ErrOvertaken if the conversation has passed a loss since it had that many, so that receipts from then no longer hold.
func (c *Conversation) CheckLosses(losses uint32) error {
	if c.State.Losses != losses {
		return message.ErrOvertaken
	}
	return nil
}

// Retire takes letters that are saved out of the outbox, unless CheckLosses fails.
func (f *File) Retire(letters []*Sending, losses uint32) error {
	return f.unqueue(func(c *Conversation) error {
		if err := c.CheckLosses(losses); err != nil {
			return err
		}
		for _, letter := range letters {
			if q := c.queuedAs(letter.Letter()); q != nil {
				if c.noteLeaving(q); q.Warned {
					c.warned.take(letterPrint(q.ID), maxLetters)
				}
			}
			if c.dropLetter(letter.Letter()); letter.queued.Earlier && letter.Letter() != letter.queued.ID { // it has a key
				c.letters.take(letterPrint(letter.Letter()), maxLetters)
			}
		}
		return nil
	})
}

// Ticket follows a letter from some moment until it leaves the outbox.
type Ticket struct {
	record  string // is empty if it was not in the outbox then
	cancels uint64
	warned  uint64
	Losses  uint32 // the conversation's count then
}

// IsLaterThan reports whether the letter has left the outbox, and was queued again, since it had another.
func (t Ticket) IsLaterThan(other Ticket) bool { return t.record != "" && t.record != other.record }

// TicketOf returns one from now on.
func (c *Conversation) TicketOf(letter string) Ticket {
	t := Ticket{cancels: c.cancels.last, warned: c.warned.last, Losses: c.State.Losses}
	if r := c.queuedAs(letter); r != nil {
		t.record = r.ID
	}
	return t
}

// MayBeCancelled reports false for a letter that has left the outbox only if it was saved.
func (c *Conversation) MayBeCancelled(t Ticket) bool {
	return c.cancels.mayHaveTaken(t.record, t.cancels)
}

// mayHaveTaken reports whether a letter's record, which is empty if it is not known, may be among those after some number.
func (n *numbering) mayHaveTaken(record string, after uint64) bool {
	_, taken := n.numberOf(letterPrint(record))
	since := n.last - after
	return taken || since > maxLetters || since > 0 && record == ""
}

// WatchQueued returns a check of the letters that are now in the outbox. It gives ErrCancelled if one of them has been cancelled, as the file was last read.
func (f *File) WatchQueued() (check func(savedSince []string) error) {
	tickets := map[string]Ticket{}
	for _, letter := range f.Queued() {
		tickets[letter] = f.TicketOf(letter)
	}
	return func(savedSince []string) error {
		for letter, ticket := range tickets {
			if f.MayBeCancelled(ticket) && !slices.Contains(savedSince, letter) { // it may have been queued again
				return ErrCancelled
			}
		}
		return nil
	}
}

func (c *Conversation) dropLetter(id string) {
	c.outbox = slices.DeleteFunc(c.outbox, func(r queued) bool { return r.Letter == id })
}

// ForgetSavedLetters lets those of earlier releases leave again, since the inbox may have lost any of them.
func (c *Conversation) ForgetSavedLetters() { c.letters = numbering{} }

// unqueue makes a change that may take letters out of the outbox, and removes their copies once that is on disk.
func (f *File) unqueue(change func(*Conversation) error) error {
	var before []queued
	if err := f.Try(func(c *Conversation) error { before = slices.Clone(c.outbox); return change(c) }); err != nil {
		return err
	}
	for _, r := range before {
		if !f.hasRecord(r.ID) {
			_ = f.storage.remove(f.copyOf(r)) // a sweep tells of one that stays
		}
	}
	return nil
}

// Sweep removes the copies whose keys the file does not hold and never will. It first syncs the file, or a power cut could bring a key back.
func (f *File) Sweep() error {
	_, copies, err := f.notes()
	copies = slices.DeleteFunc(copies, func(note config.Note) bool {
		if f.holdsKeyOf(note) {
			return true
		}
		ended, lockErr := f.hasDied(note.Name) // before the file is read, or its key could come in between
		err = errors.Join(err, lockErr)
		return !ended
	})
	if len(copies) == 0 {
		return err
	} else if err := errors.Join(err, f.Update(func(*Conversation) {})); err != nil {
		return err
	}
	for _, note := range slices.DeleteFunc(copies, f.holdsKeyOf) {
		err = errors.Join(err, f.storage.remove(note))
	}
	return err
}
