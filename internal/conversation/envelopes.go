package conversation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"filippo.io/age"

	"lanternpost/internal/base/config"
	"lanternpost/internal/seal"
)

// Sealing never gives the same bytes twice, and the inbox knows a repeat only by its bytes. So a sealed send keeps each
// envelope in a note for as long as it can be repeated. Only a reporter can open that. It is encrypted
// once more under the conversation's reply key, or whoever found it could match it with what the inbox holds.
const envelopePrefix = "envelope-"

// sealParts puts envelopes in the place of the send's text and files. They are those of an earlier run, if it repeats one for the same keys.
func (s *Sending) sealParts(ctx context.Context, sealer *seal.Source) error {
	key := cmp.Or(s.key, s.head.ID)
	s.readers = sealer.Reporters
	readers := fmt.Sprint(s.readers)
	if s.Text != nil {
		envelope, err := s.envelope(ctx, sealer, s.file.textLabel(key), s.nameOf("\x0e"+readers+s.textName), bytes.NewReader(s.Text))
		if err != nil {
			return err
		} else if s.Text, err = io.ReadAll(envelope); err != nil {
			return err
		}
	}
	for i, file := range s.Files {
		label := s.file.fileLabel(key, file.Name, file.twinsBefore)
		name := s.nameOf("\x0e" + readers + s.head.ID + label.Tag + file.Content + file.Name)
		envelope, err := s.envelope(ctx, sealer, label, name, io.NewSectionReader(file.Data, 0, file.Size))
		if err != nil {
			return err
		}
		s.Files[i].Envelope, s.keyed[s.files[i].Name] = io.NewSectionReader(currentEnvelope{envelope, file}, 0, envelope.Size()), name
	}
	return nil
}

// currentEnvelope can be read only while it holds what its file does.
type currentEnvelope struct {
	content io.ReaderAt
	of      Attachment
}

func (e currentEnvelope) ReadAt(p []byte, offset int64) (int, error) {
	if err := e.of.Unchanged(); err != nil {
		return 0, err
	}
	return e.content.ReadAt(p, offset)
}

func (s *Sending) envelope(ctx context.Context, sealer *seal.Source, label seal.Label, name string, content io.Reader) (*io.SectionReader, error) {
	note := config.Note{Name: envelopePrefix + s.head.ID + "-" + name, Beside: s.file.path}
	kept, err := note.Open()
	if errors.Is(err, fs.ErrNotExist) {
		err = note.FillWhole(func(disk io.Writer) error {
			return encrypt(UntilDone(ctx, disk), sealer.ReplyKey, func(to io.Writer) error { return sealer.Seal(to, label, content) })
		})
		if err == nil {
			kept, err = note.Open()
		}
	}
	if err != nil {
		return nil, err
	}
	inner, err := decrypt(kept, sealer.ReplyKey)
	opened := keptEnvelope{note, kept, inner}
	if s.envelopes = append(s.envelopes, opened); err != nil {
		return nil, opened.spoilt(err)
	}
	return io.NewSectionReader(opened, 0, inner.Size()), nil
}

// keptEnvelope removes a note that it cannot read, or every repeat of the send would fail.
type keptEnvelope struct {
	config.Note
	io.Closer
	content io.ReaderAt
}

func (k keptEnvelope) ReadAt(p []byte, offset int64) (int, error) {
	n, err := k.content.ReadAt(p, offset)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrClosed) {
		err = k.spoilt(err)
	}
	return n, err
}

func (k keptEnvelope) spoilt(cause error) error {
	return errors.Join(fmt.Errorf("the sealed copy beside the conversation is damaged, and the next run makes another: %w", cause), k.Remove())
}

// UntilDone lets a long write be interrupted.
func UntilDone(ctx context.Context, to io.Writer) io.Writer { return untilDone{ctx, to} }

type untilDone struct {
	ctx context.Context
	to  io.Writer
}

func (u untilDone) Write(p []byte) (int, error) {
	if u.ctx.Err() != nil {
		return 0, context.Cause(u.ctx)
	}
	return u.to.Write(p)
}

func encrypt(disk io.Writer, key *age.X25519Identity, write func(io.Writer) error) error {
	sealed, err := age.Encrypt(disk, key.Recipient())
	if err != nil {
		return err
	}
	return cmp.Or(write(sealed), sealed.Close())
}

// dropEnvelopes follows a send that is saved. Should that be repeated after all, the reporter knows it by its labels.
func (s *Sending) dropEnvelopes() error {
	if s.envelopes == nil {
		return nil
	}
	notes, err := config.Notes(s.file.path)
	for _, envelope := range s.envelopes {
		err = errors.Join(err, envelope.Close())
	}
	for _, note := range notes { // with those of an earlier run, whose files or reporters have changed
		if strings.HasPrefix(note.Name, envelopePrefix+s.head.ID+"-") {
			err = errors.Join(err, note.Remove())
		}
	}
	s.envelopes = nil
	return err
}

// sweepUnrecorded removes the envelopes of a send that died before it began to deliver, and so has no record.
func (f *File) sweepUnrecorded(ctx context.Context) error {
	if f.Reporters == nil {
		return nil
	}
	notes, err := config.Notes(f.path)
	if !slices.ContainsFunc(notes, func(note config.Note) bool { return strings.HasPrefix(note.Name, envelopePrefix) }) {
		return err
	}
	return f.withDead(ctx, func(*Conversation, []string) error { return nil })
}

// sweepEnvelopes removes those that no command can use again. It needs the turn at the records, and the file's lock.
func (f *File) sweepEnvelopes() error {
	notes, err := config.Notes(f.path)
	kept := map[string]bool{} // by the ID of their send
	for _, note := range notes {
		kept[note.Name] = true // its record may have moved there
	}
	for _, r := range f.sends {
		kept[r.ID] = r.Command != ""
	}
	for _, note := range notes {
		rest, isEnvelope := strings.CutPrefix(note.Name, envelopePrefix)
		if id, _, _ := strings.Cut(rest, "-"); isEnvelope && !kept[id] && err == nil {
			var died bool
			if died, err = f.hasDied(id); died {
				err = note.Remove()
			}
			kept[id] = !died
		}
	}
	return err
}
