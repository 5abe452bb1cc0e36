package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"lanternpost"
	"lanternpost/internal/base/steady"
	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

// mostRestarts allows for a file whose upload under one --key the inbox has removed that many times.
const mostRestarts = 16

const toHaveItTwice = " To send the same anew, run this once more when it has succeeded."

// send delivers the text and then each file, and records each part before it leaves. So a second run of an
// interrupted command sends what the inbox recognises, whatever was sent in between.
func (s source) send(ctx context.Context, sending *conversation.Sending, text []byte, files []steady.File) error {
	if sending.MayDouble {
		fmt.Fprintln(os.Stderr, "Another send of this conversation was once interrupted, or failed. If this one has the same text or file, that may arrive twice.")
	}
	if text != nil {
		var number uint64
		err := s.throughLosses(ctx, func() (err error) {
			number, err = s.sendText(ctx, sending, text)
			return err
		})
		if err == nil {
			err = s.output.savedText(number)
		}
		if err != nil {
			return err
		}
	}
	if len(files) == 0 {
		return nil
	} else if sending.Repeats && s.file.FilesSaved() > conversation.MaxFiles { // which leaves room for files that it has not heard of
		fmt.Fprintln(os.Stderr, "An earlier run of this command was interrupted. The inbox recognises only a conversation's last 1,024 files, so if more have been sent since that run began, all that it delivered may arrive twice.")
	} else if sending.Repeats {
		fmt.Fprintln(os.Stderr, "An earlier run of this command was interrupted. A file that it delivered from the same path is not delivered again."+toHaveItTwice)
	}
	return s.throughLosses(ctx, func() error {
		saved, err := s.sendFiles(ctx, sending, files)
		files = files[saved:]
		return err
	})
}

// sendText returns the message's number.
func (s source) sendText(ctx context.Context, sending *conversation.Sending, text []byte) (number uint64, _ error) {
	done, err := s.takeTurn(ctx, "send")
	if err != nil {
		return 0, err
	}
	defer done()
	err = sending.SendText(func(attempt conversation.Attempt) error {
		number = attempt.From.Saved.Number + 1
		behind := attempt.From.Saved != s.file.State.Saved
		err := s.deliver(ctx, text, attempt, behind)
		switch {
		case err != nil || !attempt.Again || !sending.Repeats && !attempt.Guessed:
		case behind:
			fmt.Fprintln(os.Stderr, "An earlier run had delivered this text, so it was not delivered again."+toHaveItTwice)
		case attempt.Guessed:
			fmt.Fprintln(os.Stderr, "An earlier release left this upload unfinished. If it sent this text with it, and another text later, this one arrives twice.")
		default:
			fmt.Fprintln(os.Stderr, "An earlier run was interrupted as it sent this text, and the two runs deliver it only once."+toHaveItTwice)
		}
		return err
	})
	return number, err
}

// deliver is told whether the text has an earlier run's place, which is behind the conversation's end.
func (s source) deliver(ctx context.Context, text []byte, attempt conversation.Attempt, behind bool) error {
	if behind { // An earlier release's state has no mark yet, so only its end shows whether the inbox has lost some of it.
		l, _, err := s.connect(ctx)
		if err != nil {
			return err
		}
		l.close()
		place := attempt.From.Saved
		attempt.From = s.file.State
		attempt.From.Saved = place
	}
	l, err := s.open(attempt.From)
	if err != nil {
		return err
	}
	defer l.close()
	if !attempt.Again {
		l.inner.FirstTry()
	}
	err = l.await(ctx, func(ctx context.Context) (err error) {
		var delivery *lanternpost.Delivery
		if attempt.Key != "" {
			delivery, err = l.SendKeyed(ctx, attempt.Key, text)
		} else {
			l.inner.SetSalt(attempt.Salt)
			delivery, err = l.Send(ctx, text)
		}
		if err != nil {
			return err
		}
		return delivery.Wait(ctx)
	})
	if err != nil && !errors.Is(err, message.ErrForked) {
		return err
	} else if err := l.advance(); err != nil {
		return err
	}
	if unsalted := (message.Salt{}).Chain(attempt.From.Secret); err != nil && l.state().Saved == unsalted.Next(attempt.From.Saved, text) {
		fmt.Fprintln(os.Stderr, "The inbox's last message has the same text, from an earlier release. This one counts as new, so the text arrives twice.")
	}
	return err
}

// sendFiles returns how many are saved.
func (s source) sendFiles(ctx context.Context, sending *conversation.Sending, files []steady.File) (saved int, _ error) {
	l, _, err := s.connect(ctx)
	if err != nil {
		return 0, err
	}
	defer l.close()
	uploads, err := beginFiles(sending, files)
	if err != nil {
		return 0, err
	}
	for restarts := 0; saved < len(files); {
		count, err := l.upload(ctx, sending, files[saved:], uploads[saved:])
		if saved += count; count > 0 {
			restarts = 0
		}
		spoilt := errors.Is(err, lanternpost.ErrForked) || errors.Is(err, lanternpost.ErrRemoved)
		if err == nil {
			continue
		} else if restarts++; !spoilt && !errors.Is(err, conversation.ErrOthersUpload) || restarts > mostRestarts {
			return saved, err
		} else if spoilt && restarts == 1 {
			fmt.Fprintln(os.Stderr, "The file has changed, or the inbox no longer has its start. Sending all of it.")
		}
		if uploads[saved], err = sending.RestartFile(files[saved].Path()); err != nil {
			return saved, err
		}
	}
	return saved, nil
}

// beginFiles takes over no other command's upload of a small file. That may be finished before the inbox has shown whether it was.
func beginFiles(sending *conversation.Sending, files []steady.File) ([]conversation.Upload, error) {
	small := slices.DeleteFunc(slices.Clone(files), func(file steady.File) bool { return file.Size() > smallFile })
	if err := sending.Disinherit(pathsOf(small)); err != nil {
		return nil, err
	}
	return sending.BeginFiles(pathsOf(files)...)
}

// upload sends the files up to the next that another command began, and returns how many it has recorded as saved.
func (l *line) upload(ctx context.Context, sending *conversation.Sending, files []steady.File, uploads []conversation.Upload) (recorded int, _ error) {
	if inherited := slices.IndexFunc(uploads, func(u conversation.Upload) bool { return u.Inherited }); inherited >= 0 {
		files = files[:max(inherited, 1)]
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var unrecorded error
	record := func(change func() error) {
		if unrecorded == nil {
			if unrecorded = change(); unrecorded != nil {
				stop()
			}
		}
	}
	others := uploads[0].Inherited // until the inbox shows that it holds the file unfinished
	attachments := make([]message.Attachment, len(files))
	for i, file := range files {
		report := l.reporter(file.Name(), file.Size())
		attachments[i] = message.Attachment{Name: file.Name(), Content: file, Size: file.Size(), ResumeKey: uploads[i].ResumeKey, Progress: func(saved int64) {
			if others && saved < file.Size() {
				others = false
				record(func() error { return sending.CarriesOn(file.Path()) })
			}
			report(saved)
		}}
	}
	defer clearProgress()
	err := l.await(ctx, func(ctx context.Context) error {
		_, err := l.inner.AttachAll(ctx, attachments, func(items []message.Item) {
			record(func() (err error) {
				if others {
					return conversation.ErrOthersUpload
				} else if err = l.recordFiles(sending, files[recorded:], items); err == nil {
					recorded += len(items)
				}
				return err
			})
		})
		return err
	})
	return recorded, cmp.Or(unrecorded, err)
}

// recordFiles says that the first few files are saved, once the conversation's file shows it.
func (l *line) recordFiles(sending *conversation.Sending, files []steady.File, saved []message.Item) error {
	numbers := make([]uint64, len(saved))
	err := l.progress(func(c *conversation.Conversation, began, reached message.State) error {
		for i, item := range saved {
			sending.FileSaved(c, files[i].Path())
			numbers[i] = c.NumberFile(item.Print)
		}
		return c.Advance(began, reached)
	})
	clearProgress()
	for i := 0; i < len(saved) && err == nil; i++ {
		err = l.output.savedFile(numbers[i], files[i].Name(), files[i].Size())
	}
	return err
}
