package lanternpost

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

// mostRestarts allows for a file whose upload under one key the inbox has removed that many times.
const mostRestarts = 16

// sendFiles sends none if the conversation has passed more than that many losses, since their text must come first.
func (s source) sendFiles(ctx context.Context, sending *conversation.Sending, losses uint32) error {
	files := sending.Files
	if err := sending.Announce(); err != nil {
		return err
	}
	l, _, err := s.connect(ctx, sending)
	if err != nil {
		return err
	}
	defer l.close()
	if err := s.file.CheckLosses(losses); err != nil {
		return err
	}
	receipts := sending.Receipts() // the inbox may no longer recognise those files
	s.noteRepeatedFiles(sending, len(receipts) < len(files))
	whole, changed := countUnchanged(files[:len(receipts)])
	if err := cmp.Or(s.tellFiles(sending, files, receipts[:whole]), changed); err != nil {
		return err
	}
	files = files[len(receipts):]
	uploads, err := beginFiles(sending, files)
	if err != nil {
		return err
	}
	for saved, restarts := 0, 0; saved < len(files); {
		count, err := l.upload(ctx, sending, files[saved:], uploads[saved:])
		if saved += count; count > 0 {
			restarts = 0
		}
		spoilt := errors.Is(err, ErrForked) || errors.Is(err, ErrRemoved)
		if err == nil {
			continue
		} else if restarts++; !spoilt && !errors.Is(err, conversation.ErrOthersUpload) || restarts > mostRestarts {
			return err
		} else if spoilt && restarts == 1 {
			s.notice("The file has changed, or the inbox no longer has its start. Sending all of it.")
		}
		if uploads[saved], err = sending.RestartFile(files[saved].Path); err != nil {
			return err
		}
	}
	return nil
}

func (s source) noteRepeatedFiles(sending *conversation.Sending, someLeft bool) {
	switch {
	case !sending.Repeats:
	case someLeft && s.file.FilesSaved() > conversation.MaxFiles: // which leaves room for files that it has not heard of
		s.notice("An earlier run of this command was interrupted. An inbox of an earlier release recognises only a conversation's last 1,024 files, so if more have been sent to one since that run began, all that it delivered may arrive twice.")
	case !sending.SpansLoss():
		s.notice("An earlier run of this command was interrupted. A file that it delivered from the same path is not delivered again." + toHaveItTwice)
	}
}

// beginFiles takes over no other command's upload of a small file. That may be finished before the inbox has shown whether it was.
func beginFiles(sending *conversation.Sending, files []conversation.Attachment) ([]conversation.Upload, error) {
	small := slices.DeleteFunc(slices.Clone(files), func(file conversation.Attachment) bool { _, _, size := file.Sent(); return size > message.SmallFile })
	if err := sending.Disinherit(conversation.PathsOf(small)); err != nil {
		return nil, err
	}
	return sending.BeginFiles(conversation.PathsOf(files)...)
}

// upload sends the files up to the next that another command began, and returns how many it has recorded as saved.
func (l *line) upload(ctx context.Context, sending *conversation.Sending, files []conversation.Attachment, uploads []conversation.Upload) (recorded int, _ error) {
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
		report := l.reporter(Progress{Letter: sending.Letter(), Name: file.Name, Size: file.Size})
		name, content, size := file.Sent()
		attachments[i] = message.Attachment{Name: name, Content: content, Size: size, ResumeKey: uploads[i].ResumeKey, Progress: func(saved int64) {
			if others && saved < size {
				others = false
				record(func() error { return sending.CarriesOn(file.Path) })
			}
			report(saved)
		}}
	}
	err := l.whilePermitted(ctx, []*conversation.Sending{sending}, func(ctx context.Context) error {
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

// recordFiles says that the first few files are saved, once the conversation's file shows it. One that has changed gets no number, nor do those behind it.
func (l *line) recordFiles(sending *conversation.Sending, files []conversation.Attachment, saved []message.Item) error {
	whole, changed := countUnchanged(files[:len(saved)])
	numbers := make([]uint64, whole)
	err := l.progress(func(c *conversation.Conversation, began, reached message.State) error {
		for i, item := range saved[:whole] {
			numbers[i] = c.NumberFile(item.Print)
			sending.FileSaved(c, files[i].Path, numbers[i])
		}
		return c.Advance(began, reached)
	})
	if err != nil {
		return err
	}
	return cmp.Or(l.tellFiles(sending, files, numbers), changed)
}

// countUnchanged stops at the first file that has changed. It may have been read long before its receipt.
func countUnchanged(files []conversation.Attachment) (int, error) {
	for i, file := range files {
		if err := file.Unchanged(); err != nil {
			return i, err
		}
	}
	return len(files), nil
}

// tellFiles tells the receipts of the first few files.
func (s source) tellFiles(sending *conversation.Sending, files []conversation.Attachment, numbers []uint64) (err error) {
	for i := 0; i < len(numbers) && err == nil; i++ {
		err = s.tellSaved(Saved{Letter: sending.Letter(), File: numbers[i], Name: files[i].Name, Size: files[i].Size})
	}
	return err
}
