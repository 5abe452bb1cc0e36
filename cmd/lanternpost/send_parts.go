package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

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

// sendFiles sends one file at a time, so that they arrive in order. It returns how many are saved.
func (s source) sendFiles(ctx context.Context, sending *conversation.Sending, files []steady.File) (saved int, _ error) {
	l, _, err := s.connect(ctx)
	if err != nil {
		return 0, err
	}
	defer l.close()
	uploads, err := sending.BeginFiles(pathsOf(files)...)
	if err != nil {
		return 0, err
	}
	for i, file := range files {
		number, err := l.sendFile(ctx, sending, file, uploads[i])
		if err == nil {
			err = s.output.savedFile(number, file.Name(), file.Size())
		}
		if err != nil {
			return i, err
		}
	}
	return len(files), nil
}

// sendFile returns the file's number, once the conversation's file shows it as saved.
func (l *line) sendFile(ctx context.Context, sending *conversation.Sending, file steady.File, upload conversation.Upload) (number uint64, _ error) {
	err := l.upload(ctx, sending, file, upload)
	for restarts := range mostRestarts {
		spoilt := errors.Is(err, lanternpost.ErrForked) || errors.Is(err, lanternpost.ErrRemoved)
		if !spoilt && !errors.Is(err, conversation.ErrOthersUpload) {
			break
		} else if spoilt && restarts == 0 {
			fmt.Fprintln(os.Stderr, "The file has changed, or the inbox no longer has its start. Sending all of it.")
		}
		if upload, err = sending.RestartFile(file.Path()); err == nil {
			err = l.upload(ctx, sending, file, upload)
		}
	}
	if err != nil {
		return 0, err
	}
	err = l.progress(func(c *conversation.Conversation, began, reached message.State) error {
		sending.FileSaved(c, file.Path())
		number = c.NumberLastFile(reached)
		return c.Advance(began, reached)
	})
	return number, err
}

// upload carries on another command's upload only if the inbox holds it unfinished. It says so only of a large file.
func (l *line) upload(ctx context.Context, sending *conversation.Sending, file steady.File, upload conversation.Upload) error {
	size := file.Size()
	if upload.Inherited && size <= smallFile {
		return conversation.ErrOthersUpload
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var unrecorded error
	err := l.transfer(ctx, file.Name(), size, func(ctx context.Context, report func(int64)) error {
		return l.Attach(ctx, lanternpost.Attachment{Name: file.Name(), Content: file, Size: size, ResumeKey: upload.ResumeKey, Progress: func(saved int64) {
			if upload.Inherited && saved < size {
				if upload.Inherited, unrecorded = false, sending.CarriesOn(file.Path()); unrecorded != nil {
					stop()
				}
			}
			report(saved)
		}})
	})
	if err == nil && upload.Inherited {
		return conversation.ErrOthersUpload
	}
	return cmp.Or(unrecorded, err)
}
