package conversation

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"lanternpost/internal/message"
)

// mostRestarts allows for a file whose upload under one key the inbox has removed that many times.
const mostRestarts = 16

// sendFiles sends none if the conversation has passed more than that many losses, since their text must come first.
func (c *Courier) sendFiles(ctx context.Context, letter *Sending, losses uint32) error {
	l, err := c.ConnectFor(ctx, letter)
	if err != nil && letter.Text == nil {
		return unsentError{err}
	} else if err != nil {
		return err
	}
	defer l.Close()
	if err := c.File.CheckLosses(losses); err != nil {
		return err
	}
	c.noteFirstTry(l)
	had, err := findEarlierFiles(ctx, l, letter)
	if err != nil {
		return err
	}
	uploads := make([]message.Attachment, len(letter.Files))
	for i, file := range letter.Files {
		name, content, size := file.Sent()
		uploads[i] = message.Attachment{Name: name, Content: content, Size: size, ResumeKey: cmp.Or(file.earlier.ResumeKey, file.resumeKey), Identity: file.identity,
			Progress: c.UploadProgress(letter.Letter(), file.Name, file.Size)}
	}
	for saved, restarts := 0, 0; saved < len(uploads); {
		end := saved
		for end < len(uploads) && had[end] == (message.Item{}) {
			end++
		}
		count := 1
		if end == saved {
			err = c.recordFiles(l, letter, saved, had[saved:][:1])
		} else {
			count, err = c.upload(ctx, l, letter, saved, uploads[saved:end])
		}
		if saved += count; count > 0 {
			restarts = 0
		}
		if err == nil {
			continue
		} else if restarts++; !errors.Is(err, message.ErrForked) && !errors.Is(err, message.ErrRemoved) || restarts > mostRestarts {
			return err
		} else if restarts == 1 {
			c.Notice("The inbox no longer has the file's start. Sending all of it.")
		}
		// Every run tries the same keys in the same order.
		if tried, first := uploads[saved].ResumeKey, letter.Files[saved].resumeKey; tried == letter.Files[saved].earlier.ResumeKey {
			uploads[saved].ResumeKey = first
		} else {
			uploads[saved].ResumeKey = letter.digest("\x09" + tried)
		}
	}
	return nil
}

// upload sends a letter's files behind the first few, and returns how many it has recorded as saved.
func (c *Courier) upload(ctx context.Context, l SendLine, letter *Sending, skipped int, uploads []message.Attachment) (recorded int, _ error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var unrecorded error
	err := l.WhilePermitted(ctx, []*Sending{letter}, func(ctx context.Context) error {
		_, err := l.Stream().AttachAll(ctx, uploads, func(items []message.Item) {
			if unrecorded != nil {
				return
			} else if unrecorded = c.recordFiles(l, letter, skipped+recorded, items); unrecorded != nil {
				stop()
			} else {
				recorded += len(items)
			}
		})
		return err
	})
	return recorded, cmp.Or(unrecorded, err)
}

// recordFiles says that some files behind the first few are saved, once the conversation's file shows it.
// One that has changed gets no number, nor do those behind it. It may have been read long before its receipt.
func (c *Courier) recordFiles(l SendLine, letter *Sending, skipped int, saved []message.Item) error {
	var changed error
	files := letter.Files[skipped:][:len(saved)]
	if at := slices.IndexFunc(files, func(file Attachment) bool { changed = file.Unchanged(); return changed != nil }); at >= 0 {
		files = files[:at]
	}
	var numbers []uint64
	err := l.Store(func(c *Conversation, began, now message.State) (err error) {
		if numbers, err = c.saved().NoteFiles(saved[:len(files)]); err != nil {
			return err
		} else if changed != nil {
			c.saved().NoteVoid(saved[len(files)])
		}
		for i, file := range files {
			c.settleCarried(file.earlier.Name, saved[i].Print)
			if q := c.queuedAs(letter.Letter()); q != nil && !slices.Contains(q.Files, numbers[i]) {
				q.Files = append(q.Files, numbers[i])
			}
		}
		return c.Advance(began, now)
	})
	for i := 0; i < len(files) && err == nil; i++ {
		err = c.tell(Saved{Letter: letter.Letter(), File: numbers[i], Name: files[i].Name, Size: files[i].Size})
	}
	return cmp.Or(err, changed)
}
