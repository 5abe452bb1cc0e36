package reporter

import (
	"context"
	"errors"
	"io"
	"slices"

	"lanternpost/inbox"
	"lanternpost/internal/seal"
)

// Enclosure is a file for a source. A reporter cannot fetch one back, so a note says what it is.
// That goes first, so that no cut leaves a file without its name, or a missing one unmentioned.
type Enclosure struct {
	inbox.Attachment
	Key     string // under which the same name and content are saved only once
	Content io.ReaderAt

	label     seal.Label // once it is worked out
	announced bool
}

func (t *Thread) labelFile(file *Enclosure) (err error) {
	if file.label.Tag == "" {
		file.label, err = t.tagged(file.Key, seal.Label{IsFile: true, Name: []byte(file.Name)}, file.Content)
	}
	return err
}

// Announce writes the notes for an answer's files, before any part of it leaves. A failure stops no reply, and SendFile tries again.
func (d *Desk) Announce(ctx context.Context, id inbox.StreamID, files []*Enclosure) {
	if len(files) == 0 {
		return
	}
	t, said, err := d.begin(ctx, id)
	if err != nil {
		return
	}
	readers := t.replyReaders(ctx)
	for _, file := range files {
		if t.labelFile(file) != nil {
			return
		}
		said.File, said.Tag, said.Sealed = &file.Attachment, file.label.Tag, seal.ReplyFileName(file.label.Tag)
		if file.announced = t.post(ctx, said.Sealed, said, readers) == nil; !file.announced {
			return
		}
	}
}

// SendFile is [Thread.ReplyFile] for an Enclosure.
func (d *Desk) SendFile(ctx context.Context, id inbox.StreamID, file *Enclosure) error {
	t := d.Thread(id)
	if err := t.labelFile(file); err != nil {
		return err
	} else if err := t.replyFile(ctx, file.label, file.Content); err != nil {
		return err
	} else if !file.announced {
		d.Announce(ctx, id, []*Enclosure{file})
	}
	return nil
}

// addUnsent adds the files that this reporter has announced, and that the inbox has never had.
func (t *Thread) addUnsent(ctx context.Context, h *History) {
	for _, note := range t.standing().notes {
		if note.Signer != t.desk.me || note.File == nil || note.Tag == "" {
			continue
		}
		listed := slices.ContainsFunc(h.Entries, func(e Entry) bool { // perhaps by a later try
			return e.Kind != KindTip && e.File != nil && e.File.Name == note.File.Name && e.File.Size == note.File.Size && e.rank() > 2*note.AfterReply
		})
		if listed {
			continue
		} else if _, err := t.remote.KeyedReply(ctx, t.stream, note.Tag); errors.Is(err, inbox.ErrNotFound) {
			e := t.entryOf(note)
			e.Kind, e.File = KindUnsent, note.File
			h.Entries = append(h.Entries, e)
		}
	}
}
