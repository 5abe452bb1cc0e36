package conversation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/message"
)

// finishTime is how long a command in Finish may take from giving up its lock to removing its note.
const finishTime = time.Second

// The source has been told that the send itself brings what is lost of it.
var errLostSince = fmt.Errorf("%w: a part of this send", message.ErrLost)

func (c *Conversation) noteKey(name string) *crypt.Key {
	return new(crypt.NewKey(crypt.Secret(c.State.Secret).Derive("lanternpost note " + name)))
}

// sealNote gives each note a key of its own, since a repeat of a send keeps its name and has other content.
func (c *Conversation) sealNote(name string, text []byte) []byte {
	salt := crypt.NewSecret()
	return append(salt[:], c.noteKey(name+string(salt[:])).Seal(0, text, nil)...)
}

// unsealNote also opens the notes of earlier releases, which have no salt.
func (c *Conversation) unsealNote(name string, sealed []byte) []byte {
	for _, salted := range []int{min(len(crypt.Secret{}), len(sealed)), 0} {
		if text, ok := c.noteKey(name+string(sealed[:salted])).Open(0, slices.Clone(sealed[salted:]), nil); ok {
			return text
		}
	}
	return nil
}

func (s *Sending) note() config.Note { return config.Note{Name: s.head.ID, Beside: s.file.path} }

// End follows a send whose parts are all saved. Whoever ran the command knows of that only by its exit
// status, so the record must last until just before it exits. It therefore moves from the file to
// a sealed note, which is quicker to erase.
func (s *Sending) End() error {
	return s.file.Try(func(c *Conversation) error {
		own := s.record(c)
		if slices.ContainsFunc(own.Parts, func(p part) bool { return p.Lost && p.Number != 0 }) {
			return errLostSince
		}
		text, err := json.Marshal(own.save())
		if err != nil {
			return err
		}
		own.Parts = nil
		return s.note().Write(c.sealNote(own.ID, text))
	})
}

// Finish follows End, and the command must then exit at once. Not even a power cut lets a later
// command pass for a repeat of this one. If this one is killed in Finish, every later one is told that it MayDouble.
// If it fails, the note stays, since whoever sees the command fail may run it again.
func (s *Sending) Finish() error {
	err := s.dropEnvelopes()
	if err == nil {
		err = s.note().Blank()
	}
	if s.Close(); err != nil {
		return err
	}
	return s.note().Remove()
}

// withDead makes a change that is given the IDs of the records whose commands have died. Their notes
// are back in the file by then, and those of earlier rounds are closed.
func (f *File) withDead(ctx context.Context, change func(c *Conversation, dead []string) error) error {
	await := f.AwaitTurn
	if await == nil {
		await = f.TakeTurn
	}
	done, err := await(ctx, "records")
	if err != nil {
		return err
	}
	defer done()
	var left []config.Note
	err = f.Try(func(c *Conversation) (err error) {
		if left, err = f.recoverNotes(); err != nil {
			return err
		}
		var dead []string
		for _, r := range c.sends {
			if r.isQueued() {
				continue
			} else if died, err := f.hasDied(r.ID); err != nil {
				return err
			} else if died {
				dead = append(dead, r.ID)
			}
		}
		c.closeEarlier(dead)
		if err := change(c, dead); err != nil || c.Reporters == nil {
			return err
		}
		return f.sweepEnvelopes()
	})
	for _, note := range left {
		if err == nil {
			err = errors.Join(note.Blank(), note.Remove())
		}
	}
	return err
}

func (f *File) hasDied(id string) (bool, error) {
	unlock, err := config.TryLock(f.path, id)
	if unlock != nil {
		unlock()
	}
	return unlock != nil, err
}

// recoverNotes adds the records in the notes of dead commands to the conversation, and returns the notes to erase.
func (f *File) recoverNotes() (left []config.Note, _ error) {
	notes, _, err := f.notes()
	if err != nil {
		return nil, err
	}
	for _, note := range notes {
		if died, err := f.hasDied(note.Name); err != nil {
			return nil, err
		} else if !died {
			continue
		}
		sealed, err := readLeft(note)
		if errors.Is(err, fs.ErrNotExist) { // it has just finished
			continue
		} else if err != nil {
			return nil, err
		}
		if left = append(left, note); f.record(note.Name) != nil { // it died in End
			continue
		} else if r, err := f.openNote(note.Name, sealed); err == nil {
			f.sends = append(f.sends, r)
		} else { // it died in Finish, or the power went just after that
			f.unrepeatable = true
		}
	}
	return left, nil
}

// readLeft reads a note whose lock is free. A command that lives is about to remove a blank one.
func readLeft(note config.Note) ([]byte, error) {
	for start := time.Now(); ; time.Sleep(replyPoll) {
		if sealed, err := note.Read(); err != nil || !config.Erased(sealed) || time.Since(start) >= finishTime {
			return sealed, err
		}
	}
}

func (c *Conversation) openNote(name string, sealed []byte) (record, error) {
	text := c.unsealNote(name, sealed) // what does not open does not parse
	saved := savedRecord{ID: name}
	if json.Unmarshal(text, &saved.Parts) != nil { // version 3 wrote only those
		if err := json.Unmarshal(text, &saved); err != nil {
			return record{}, err
		}
	}
	return saved.load()
}
