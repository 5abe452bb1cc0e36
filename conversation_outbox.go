package lanternpost

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

// Letter is a text, up to 1,000 files, or both. The service gets the text, and then the files in order.
type Letter struct {
	// Key is required. However often a text or a file is given under one key, the service gets it once. Any other under that key is new.
	// A file is known by its name and content, however and in whatever order it is given. Equal files within one letter all arrive.
	// Use a random one, such as [crypto/rand.Text]. Whoever has an unlocked conversation and knows a key can test guesses at its letter.
	Key   string
	Text  []byte
	Files []Enclosure
	// For names the one reporter who can open the text, the files and their names, and so can pass them on. By default, all of a sealed conversation's reporters can.
	// A letter for another reporter is another letter. No change of reporters or of their keys makes it new, so use a new Key to have a newcomer get it.
	For string
}

// Enclosure is a file of a letter.
type Enclosure struct {
	// Path is that of an ordinary file, which must not change while it is read.
	Path string
	// Name is what the service sees, in at most 255 bytes. The default is the last element of Path.
	Name string
	// Content, if set, is read to its end in place of Path. Only Queue takes it.
	Content io.Reader
}

// parts returns a nil text if the letter has none.
func (l Letter) parts() (text []byte, files []conversation.Enclosure, _ error) {
	switch {
	case len(l.Text) > MaxMessageSize:
		return nil, nil, ErrTooLarge
	case len(l.Text)+len(l.Files) == 0 || len(l.Files) > conversation.MaxFiles:
		return nil, nil, fmt.Errorf("a letter needs a text or a file, and takes at most %d files", conversation.MaxFiles)
	case l.Key == "":
		return nil, nil, ErrNoKey
	case len(l.Text) > 0:
		text = l.Text
	}
	for i, file := range l.Files {
		if files = append(files, conversation.Enclosure(file)); len(files[i].SentName()) > message.MaxNameSize {
			return nil, nil, fmt.Errorf("the name of a letter's file %d is longer than %d bytes", i+1, message.MaxNameSize)
		}
	}
	return text, files, nil
}

// Queue puts an encrypted copy of a letter in the outbox, and returns its ID once that is on disk. It needs no network.
// The copy stays until Flush has had it saved, so the letter's files may then change or go.
//
// A letter is not queued again while it is in the outbox. One that was saved is, and the inbox then takes only what it has lost of it.
func (c *Conversation) Queue(letter Letter) (id string, _ error) {
	text, files, err := letter.parts()
	if err != nil {
		return "", err
	}
	err = c.call(context.Background(), func(_ context.Context, s source) error {
		sealer, err := s.sealerOf(letter)
		if err == nil {
			id, err = s.file.Queue(sealer, letter.Key, text, files)
		}
		return err
	})
	return id, err
}

// Flush returns nil once all of every letter that was queued before the call is saved. Texts arrive in order, and so do files, each after its letter's text.
// A text waits for no file, so while files are moving, Flush also sends each text that is queued meanwhile, and OnSaved tells of it.
// After an error, the first in the Outbox is the one that has failed. Call Flush again, which goes on from where it stopped, or Cancel that letter.
// ErrLetterCancelled alone names no letter in the Outbox: another call has cancelled one, and the others are saved.
func (c *Conversation) Flush(ctx context.Context) error {
	return c.sendCall(ctx, func(ctx context.Context, s source) error {
		err := s.settleOwed(ctx)
		if err == nil && s.file.Queued() != nil {
			err = s.learnReporters(ctx, s.courier())
		}
		if err != nil {
			return conversation.Without(err, message.ErrRefused) // the letters stay in the outbox
		}
		return s.courier().Flush(ctx, &c.ahead)
	})
}

// QueuedLetter is a letter in the outbox. Some of it may be saved already.
type QueuedLetter struct {
	ID      string
	Text    []byte
	For     string   // as in its Letter
	Readers []string // for whom it is sealed, who may no longer be all the reporters
	Files   []File   // with their names and sizes only
	// Problem, which wraps ErrUnreadable, is why it cannot leave. If its copy is damaged, it has no text and no files.
	Problem error
}

// Outbox returns the letters that are not yet known to be saved, oldest first.
func (c *Conversation) Outbox() (letters []QueuedLetter, _ error) {
	err := c.call(context.Background(), func(_ context.Context, s source) error {
		for _, id := range s.file.Queued() {
			letters = append(letters, describeLetter(s.file, id))
		}
		err := s.file.Reload() // a copy may be missing since its letter has just left
		queued := s.file.Queued()
		letters = slices.DeleteFunc(letters, func(letter QueuedLetter) bool { return !slices.Contains(queued, letter.ID) })
		return err
	})
	return letters, err
}

func describeLetter(file *conversation.File, id string) QueuedLetter {
	opened, err := file.OpenLetter(id)
	if err != nil {
		return QueuedLetter{ID: id, Problem: err}
	}
	letter := QueuedLetter{ID: id, Text: opened.Words, For: opened.For, Readers: opened.Readers(), Problem: opened.Problem}
	for _, file := range opened.Files {
		letter.Files = append(letter.Files, File{Name: file.Name, Size: file.Size})
	}
	return letter
}

// Cancel erases a letter from the outbox, and reports whether it was there. What a Flush has sent of it may have arrived.
// It waits for any Flush that is under way, so end that one's context first. If a restore has taken a saved part of the letter,
// which the outbox was to send again, OnLoss is told of it now, or by the next call if the inbox does not answer within seconds.
func (c *Conversation) Cancel(ctx context.Context, id string) (found bool, _ error) {
	err := c.call(ctx, func(ctx context.Context, s source) error {
		done, err := s.takeTurn(ctx, conversation.OutboxJob)
		if errors.As(err, new(*fs.PathError)) && s.file.Stop(id) { // a full disk may have no room even for a lock
			found = true
			return conversation.Stopped(err)
		} else if err != nil {
			return err
		}
		found, err = s.file.Cancel(id)
		if done(); err == nil {
			brief, cancel := context.WithTimeout(ctx, gatherTime)
			defer cancel()
			_ = s.settleOwed(brief) // the letter is cancelled all the same
		}
		return err
	})
	return found, err
}
