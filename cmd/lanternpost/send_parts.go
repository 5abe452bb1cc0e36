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

const toHaveItTwice = " To send the same anew, run this once more when it has succeeded."

// send delivers the text and then each file, and records each part before it leaves. So a second run of an
// interrupted command sends what the inbox recognises, whatever was sent in between.
func (s source) send(ctx context.Context, sending *conversation.Sending, text []byte, files []steady.File) error {
	if sending.MayDouble {
		fmt.Fprintln(os.Stderr, "Another send of this conversation was once interrupted, or failed. If this one has the same text or file, that may arrive twice.")
	}
	if text != nil {
		if err := s.sendText(ctx, sending, text); err != nil {
			return err
		}
		fmt.Println("Saved: your message.")
	}
	if len(files) == 0 {
		return nil
	} else if sending.Repeats && s.file.State.File.Number > conversation.MaxFiles { // which leaves room for files that it has not heard of
		fmt.Fprintln(os.Stderr, "An earlier run of this command was interrupted. The inbox recognises only a conversation's last 1,024 files, so if more have been sent since that run began, all that it delivered may arrive twice.")
	} else if sending.Repeats {
		fmt.Fprintln(os.Stderr, "An earlier run of this command was interrupted. A file that it delivered from the same path is not delivered again."+toHaveItTwice)
	}
	return s.sendFiles(ctx, sending, files)
}

func (s source) sendText(ctx context.Context, sending *conversation.Sending, text []byte) error {
	done, err := s.takeTurn(ctx, "send")
	if err != nil {
		return err
	}
	defer done()
	return sending.SendText(func(attempt conversation.Attempt) error { return s.deliver(ctx, text, attempt) })
}

func (s source) deliver(ctx context.Context, text []byte, attempt conversation.Attempt) error {
	// An earlier run's place can lie behind the conversation's end, and only that end shows all that an inbox has lost.
	behind := attempt.From.Saved != s.file.State.Saved
	if behind {
		l, _, err := s.connect(ctx)
		if err != nil {
			return err
		}
		l.close()
		attempt.From.Inbox, attempt.From.Former = s.file.State.Inbox, s.file.State.Former
	}
	l, err := s.open(attempt.From)
	if err != nil {
		return err
	}
	defer l.close()
	if l.inner.SetSalt(attempt.Salt); !attempt.Again {
		l.inner.FirstTry()
	}
	err = l.await(ctx, func(ctx context.Context) error {
		delivery, err := l.Send(ctx, text)
		if err != nil {
			return err
		}
		return delivery.Wait(ctx)
	})
	switch {
	case behind && errors.Is(err, message.ErrLost): // the place is among those that the source was told of
		return message.ErrForked
	case err != nil && !errors.Is(err, message.ErrForked):
		return l.acceptLoss(ctx, err)
	}
	if !behind || err == nil { // a fork at an earlier place does not show that the inbox has the conversation's end
		if err := l.advance(); err != nil {
			return err
		}
	}
	if unsalted := (message.Salt{}).Chain(attempt.From.Secret); err != nil && l.state().Saved == unsalted.Next(attempt.From.Saved, text) {
		fmt.Fprintln(os.Stderr, "The inbox's last message has the same text, from an earlier release. This one counts as new, so the text arrives twice.")
	} else if behind && err == nil {
		fmt.Fprintln(os.Stderr, "An earlier run had delivered this text, so it was not delivered again."+toHaveItTwice)
	} else if attempt.Guessed && err == nil {
		fmt.Fprintln(os.Stderr, "An earlier release left this upload unfinished. If it sent this text with it, and another text later, this one arrives twice.")
	} else if attempt.Again && err == nil {
		fmt.Fprintln(os.Stderr, "An earlier run was interrupted as it sent this text, and the two runs deliver it only once."+toHaveItTwice)
	}
	return err
}

// sendFiles sends one file at a time, so that they arrive in order.
func (s source) sendFiles(ctx context.Context, sending *conversation.Sending, files []steady.File) error {
	l, _, err := s.connect(ctx)
	if err != nil {
		return err
	}
	defer l.close()
	uploads, err := sending.BeginFiles(pathsOf(files)...)
	if err != nil {
		return err
	}
	for i, file := range files {
		if err := l.sendFile(ctx, sending, file, uploads[i]); err != nil {
			return l.acceptLoss(ctx, err)
		}
		fmt.Printf("Saved: %s.\n", showFile(file.Name(), file.Size()))
	}
	return nil
}

// sendFile returns nil once the conversation's file shows the file as saved.
func (l *line) sendFile(ctx context.Context, sending *conversation.Sending, file steady.File, upload conversation.Upload) error {
	err := l.upload(ctx, sending, file, upload)
	spoilt := errors.Is(err, lanternpost.ErrForked) || errors.Is(err, lanternpost.ErrRemoved)
	if spoilt {
		fmt.Fprintln(os.Stderr, "The file has changed, or the inbox no longer has its start. Sending all of it.")
	}
	if spoilt || errors.Is(err, conversation.ErrOthersUpload) {
		if upload, err = sending.RestartFile(file.Path()); err == nil {
			err = l.upload(ctx, sending, file, upload)
		}
	}
	if err != nil {
		return err
	}
	return l.progress(func(c *conversation.Conversation, began, reached message.State) error {
		sending.FileSaved(c, file.Path())
		return c.Advance(began, reached)
	})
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
