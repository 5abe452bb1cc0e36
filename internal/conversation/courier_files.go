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

// enclosed is a file, with its letter.
type enclosed struct {
	Attachment
	letter *Sending
	isLast bool
}

func filesOf(letters []*Sending) (files []enclosed) {
	for _, letter := range letters {
		for i, file := range letter.Files {
			files = append(files, enclosed{file, letter, i == len(letter.Files)-1})
		}
	}
	return files
}

// sendFiles sends the letters' files in order, as if they were one letter's. It sends none if the conversation has passed
// more than that many losses, since their texts must come first.
func (c *Courier) sendFiles(ctx context.Context, letters []*Sending, losses uint32) (err error) {
	var l SendLine
	isQueued := letters[0].Letter() != ""
	if isQueued {
		l = c.Kept()
	}
	if l == nil {
		l, err = c.ConnectFor(ctx, letters...)
	}
	if err != nil && letters[0].Text == nil {
		return unsentError{err}
	} else if err != nil {
		return err
	}
	defer func() {
		if err == nil && isQueued {
			l.Keep()
		} else {
			l.Close()
		}
	}()
	if err := c.File.CheckLosses(losses); err != nil {
		return err
	}
	if err := c.prepare(ctx, l, letters, message.ItemFile); err != nil {
		return err
	}
	files := filesOf(letters)
	had, err := c.findEarlierFiles(ctx, l, letters, files)
	if err != nil {
		return err
	}
	uploads := make([]message.Attachment, len(files))
	for i, file := range files {
		name, content, size := file.Sent()
		uploads[i] = message.Attachment{Name: name, Content: content, Size: size, ResumeKey: cmp.Or(file.earlier.ResumeKey, file.resumeKey), Identity: file.identity, Begun: file.letter.queued.Files != nil,
			Progress: c.UploadProgress(file.letter.Letter(), file.Name, file.Size)}
	}
	for saved, restarts := 0, 0; saved < len(uploads); {
		end := saved
		for end < len(uploads) && had[end] == (message.Item{}) {
			end++
		}
		count := 1
		if end == saved {
			err = c.recordFiles(l, files[saved:], had[saved:][:1])
		} else {
			count, err = c.upload(ctx, l, letters, files[saved:], uploads[saved:end])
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
		if err = c.restart(ctx, l, files[saved], &uploads[saved], err); err != nil {
			return err
		}
	}
	return nil
}

// restart changes an upload that the inbox has removed, or has with other content.
func (c *Courier) restart(ctx context.Context, l SendLine, file enclosed, upload *message.Attachment, cause error) (err error) {
	tried, wasAnew := upload.ResumeKey, upload.Anew
	if upload.Anew = false; tried == file.earlier.ResumeKey {
		upload.ResumeKey = file.resumeKey
		return nil
	} else if tried == file.resumeKey && file.identity == "" && (!wasAnew || errors.Is(cause, message.ErrRemoved)) {
		upload.Anew, err = c.mayBeginAnew(ctx, l, file)
	}
	if !upload.Anew {
		upload.ResumeKey = file.letter.nextKey(tried)
	}
	return err
}

// upload sends the first few of files, and returns how many it has recorded as saved.
func (c *Courier) upload(ctx context.Context, l SendLine, letters []*Sending, files []enclosed, uploads []message.Attachment) (recorded int, _ error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var unrecorded error
	err := l.WhilePermitted(ctx, letters, func(ctx context.Context) error {
		_, err := l.Stream().AttachAll(ctx, uploads, func(items []message.Item) {
			if unrecorded != nil {
				return
			} else if unrecorded = c.recordFiles(l, files[recorded:], items); unrecorded != nil {
				stop()
			} else {
				recorded += len(items)
			}
		})
		return err
	})
	return recorded, cmp.Or(unrecorded, err)
}

// recordFiles says that the first few of files are saved, once the conversation's file shows it.
// One that has changed gets no number, nor do those behind it. It may have been read long before its receipt.
func (c *Courier) recordFiles(l SendLine, files []enclosed, saved []message.Item) error {
	var changed error
	files = files[:len(saved)]
	if at := slices.IndexFunc(files, func(file enclosed) bool { changed = file.Unchanged(); return changed != nil }); at >= 0 {
		files = files[:at]
	}
	var numbers []uint64
	warnings := make([]string, len(files))
	err := l.Store(func(c *Conversation, began, now message.State) (err error) {
		had := c.savedHead.NewAfter // the last of the inbox's numbers that was known before
		if numbers, err = c.saved().NoteFiles(saved[:len(files)]); err != nil {
			return err
		} else if changed != nil {
			c.saved().NoteVoid(saved[len(files)])
		}
		for i, file := range files {
			c.settleCarried(file.earlier.Name, saved[i].Print)
			if saved[i].Number <= had {
				warnings[i] = file.letter.warningFor(c, message.ItemFile, numbers[i])
			}
			if q := c.queuedAs(file.letter.Letter()); q != nil && !slices.Contains(q.Files, numbers[i]) {
				q.Files, q.Warned = append(q.Files, numbers[i]), q.Warned || warnings[i] != ""
			}
		}
		return c.Advance(began, now)
	})
	var whole []*Sending
	for i := 0; i < len(files) && err == nil; i++ {
		file := files[i]
		receipt := Saved{Letter: file.letter.Letter(), File: numbers[i], Name: file.Name, Size: file.Size, Warning: warnings[i]}
		if err = c.tell(receipt); err == nil && file.isLast {
			whole = append(whole, file.letter)
		}
	}
	if whole != nil && c.onWhole != nil {
		err = cmp.Or(err, c.onWhole(whole))
	}
	return cmp.Or(err, changed)
}
