package conversation

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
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
	// maxLetters is how many saved letters are known again.
	maxLetters = 1024
)

// ErrOutboxFull means that a letter was not queued.
var ErrOutboxFull = fmt.Errorf("the outbox already has %d letters", MaxQueued)

// ErrCancelled means that an awaited letter has left the outbox, and is not known to be saved.
var ErrCancelled = errors.New("another call has cancelled a letter that was waiting to be sent")

// Queue returns a letter's ID once a copy of it is in the outbox. With a key, it adds none that is there already, or is known to be saved.
func (f *File) Queue(key string, text []byte, files []Enclosure) (id string, _ error) {
	return f.QueueSealed(nil, key, text, files)
}

// QueueSealed is Queue. Unless sealer is nil, the copy holds envelopes, so that every try sends the same bytes.
func (f *File) QueueSealed(sealer *seal.Source, key string, text []byte, files []Enclosure) (id string, _ error) {
	if err := f.Sweep(); err != nil { // a run that was killed may have left a copy in the room that this one needs
		return "", err
	}
	r := record{ID: rand.Text()}
	note, unlock, err := f.holdCopy(r)
	if err != nil {
		return "", err
	}
	defer unlock()
	sum := sha256.New()
	p := packer{key: key, sum: sum, sealer: sealer, file: f, labelKey: r.ID, met: twins{}}
	if key != "" {
		p.labelKey = f.digestOfKey(key)
	}
	var unwritten error
	if r.CopyKey, unwritten = p.writeCopy(note, text, files); !p.summed {
		return "", errors.Join(unwritten, note.Remove())
	}
	if r.Letter = r.ID; key != "" {
		r.Letter = f.digest("\x0b" + string(sum.Sum(nil)) + key)
	}
	added, spoilt := false, f.keyOfSpoiltCopy(r.Letter)
	err = f.Try(func(c *Conversation) error {
		if sealer != nil && c.hasGivenUp(sealer.Reporters) {
			return errSentFormerKey
		} else if old := c.queued(r.Letter); old != nil && old.CopyKey == spoilt { // its parts stay, so that none arrives twice
			if unwritten != nil {
				return unwritten
			}
			old.CopyKey = r.CopyKey
			return note.MoveTo(f.copyOf(*old))
		} else if old != nil || c.HasSaved(r.Letter) {
			return nil
		} else if len(c.Queued()) >= MaxQueued {
			return ErrOutboxFull
		} else if unwritten != nil {
			return unwritten
		}
		c.sends, added = append(c.sends, r), true
		return nil
	})
	if added && err != nil {
		if added = !f.takeBack(r); added {
			err = fmt.Errorf("the letter may be in the outbox all the same: %w", err)
		}
	}
	if !added {
		err = errors.Join(err, note.Remove())
	}
	return r.Letter, err
}

// takeBack follows an update that has failed, and may yet have added a letter. It reports whether the letter is out of the outbox.
func (f *File) takeBack(r record) bool {
	if f.Reload() == nil && f.record(r.ID) == nil {
		return true
	}
	done, _ := config.TryLock(f.path, OutboxJob)
	if done == nil { // a Flush may have it
		return false
	}
	defer done()
	_ = f.Update(func(c *Conversation) { // which may fail as late
		c.sends = slices.DeleteFunc(c.sends, func(other record) bool { return other.ID == r.ID })
		c.cancels.take(letterPrint(r.ID), maxLetters)
	})
	return f.Reload() == nil && f.record(r.ID) == nil
}

// keyOfSpoiltCopy returns the CopyKey of a queued letter whose copy cannot be read to its end, or else "".
func (f *File) keyOfSpoiltCopy(id string) string {
	if r := f.queued(id); r != nil && checkCopy(f.copyOf(*r), r.CopyKey) != nil {
		return r.CopyKey
	}
	return ""
}

// queued returns nil if the letter is not in the outbox.
func (c *Conversation) queued(id string) *record {
	if i := slices.IndexFunc(c.sends, func(r record) bool { return r.isQueued() && r.Letter == id }); i >= 0 {
		return &c.sends[i]
	}
	return nil
}

func letterPrint(id string) message.Print {
	sum := sha256.Sum256([]byte(id))
	return message.Print(sum[:])
}

// HasSaved reports whether a letter with a key is known to be saved.
func (c *Conversation) HasSaved(id string) bool {
	_, saved := c.letters.numberOf(letterPrint(id))
	return saved
}

// Queued returns the IDs of the letters in the outbox, oldest first.
func (c *Conversation) Queued() (ids []string) {
	for _, r := range c.sends {
		if r.isQueued() {
			ids = append(ids, r.Letter)
		}
	}
	return ids
}

// Letter returns the ID that Queue gave, or "" for a send that has no copy.
func (s *Sending) Letter() string { return s.head.Letter }

// OpenLetter begins a run of one that Queued has listed. Call Close in the end.
func (f *File) OpenLetter(id string) (*Sending, error) {
	r := *f.queued(id)
	sealed, err := f.copyOf(r).Open()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	letter, err := readCopy(sealed, r.CopyKey)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%w: %w", ErrUnreadable, err), sealed.Close())
	}
	s, _, _ := f.newSending(cmp.Or(letter.key, id), letter.text, letter.files)
	s.head, s.unlock = record{ID: r.ID, Letter: id, CopyKey: r.CopyKey}, func() { _ = sealed.Close() } // it was only read
	s.Words, s.For, s.readers = letter.words, letter.reporter, letter.readers
	s.Problem = s.checkReaders(&f.Conversation)
	return s, nil
}

// OpenNext opens the first letter of the outbox. If that is only a text, it also opens those like it that can travel with it.
func (f *File) OpenNext() (letters []*Sending, _ error) {
	size := 0
	for i, id := range f.Queued() {
		letter, err := f.OpenLetter(id)
		if err == nil && letter.Problem != nil {
			letter.Close()
			err = letter.Problem
		}
		if err != nil && i == 0 {
			return nil, err
		} else if err != nil {
			break
		}
		if size += len(letter.Text); i > 0 && (letters[0].Files != nil || letter.Files != nil || size > message.MaxSize) {
			letter.Close()
			break
		}
		letters = append(letters, letter)
	}
	return letters, nil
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
	defer f.Sweep() //nolint:errcheck // they are saved all the same, and the next Queue tells of a copy that stays
	return f.Try(func(c *Conversation) error {
		if err := c.CheckLosses(losses); err != nil {
			return err
		}
		for _, letter := range letters {
			if c.dropLetter(letter.Letter()); letter.Letter() != letter.head.ID { // it has a key
				c.letters.take(letterPrint(letter.Letter()), maxLetters)
			}
		}
		return nil
	})
}

// Cancel takes a letter out of the outbox, and reports whether it was there.
func (f *File) Cancel(id string) (found bool, _ error) {
	var note config.Note
	cancel := func(c *Conversation) error {
		if r := c.queued(id); r != nil {
			found, note = true, f.copyOf(*r)
			c.cancels.take(letterPrint(r.ID), maxLetters)
			c.dropLetter(id)
			c.cancelled = true
		}
		return nil
	}
	err := f.unqueue(cancel)
	if err != nil && found && note.Remove() == nil { // on a full disk, that makes room for the update
		err = f.unqueue(cancel)
	}
	return found, err
}

// WatchQueued returns a check of the letters that are now in the outbox. It gives ErrCancelled if one of them has been cancelled, as the file was last read.
func (f *File) WatchQueued() (check func() error) {
	awaited, before := slices.Clone(f.sends), f.cancels.last
	return func() error {
		if f.cancels.last-before > maxLetters || slices.ContainsFunc(awaited, func(r record) bool {
			_, cancelled := f.cancels.numberOf(letterPrint(r.ID))
			return cancelled && !f.HasSaved(r.Letter) // it may have been queued again
		}) {
			return ErrCancelled
		}
		return nil
	}
}

func (c *Conversation) dropLetter(id string) {
	c.sends = slices.DeleteFunc(c.sends, func(r record) bool { return r.Letter == id })
}

// ForgetSavedLetters lets them be queued again, since the inbox may have lost any of them.
func (c *Conversation) ForgetSavedLetters() { c.letters = numbering{} }

func (f *File) unqueue(change func(*Conversation) error) error {
	if err := f.Try(change); err != nil {
		return err
	}
	return f.Sweep()
}

// Sweep removes the copies whose keys the file does not hold and never will.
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
	} else if err := errors.Join(err, f.Reload()); err != nil {
		return err
	}
	for _, note := range slices.DeleteFunc(copies, f.holdsKeyOf) {
		err = errors.Join(err, note.Remove())
	}
	return err
}
