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
	"time"

	"filippo.io/age"

	"lanternpost/internal/base/config"
	"lanternpost/internal/seal"
)

// Sealing never gives the same bytes twice, so a send keeps each file's envelope in a note, from which its next run can carry the upload on.
// Only a reporter can open that. It is encrypted once more under the conversation's reply key, or whoever found it could match it with what the inbox holds.
const (
	envelopePrefix = "envelope-"
	// envelopeLife is how long those of an unfinished send are kept.
	envelopeLife = 7 * 24 * time.Hour
	// envelopeStart is how much of one shows which sealing it is.
	envelopeStart = 128
)

// sealParts puts envelopes in the place of the send's text and files.
func (s *Sending) sealParts(ctx context.Context, sealer *seal.Source) error {
	if s.Text != nil {
		var envelope bytes.Buffer
		if err := sealer.Seal(&envelope, s.file.textLabel(s.key), bytes.NewReader(s.Words)); err != nil {
			return err
		}
		s.Text = envelope.Bytes()
	}
	met := twins{}
	for i := range s.Files {
		file := &s.Files[i]
		label := s.file.fileLabel(s.key, file.Name, file.twinsBefore, met.namesakes(file.Name))
		met.add(file.Name, file.Content)
		name := cmp.Or(file.earlier.Envelope, envelopePrefix+s.job+"-"+file.sealedName)
		envelope, err := s.envelope(ctx, sealer, label, name, io.NewSectionReader(file.Data, 0, file.Size))
		if err != nil {
			return err
		}
		start := make([]byte, envelopeStart)
		if _, err := envelope.ReadAt(start, 0); err != nil {
			return err
		}
		file.Envelope, file.resumeKey = io.NewSectionReader(currentEnvelope{envelope, *file}, 0, envelope.Size()), s.digest("\x0e"+string(start))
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
	note := config.Note{Name: name, Beside: s.file.path}
	kept, err := s.file.storage.open(note)
	if errors.Is(err, fs.ErrNotExist) {
		err = note.FillWhole(func(disk io.Writer) error {
			return encrypt(UntilDone(ctx, disk), sealer.ReplyKey, func(to io.Writer) error { return sealer.Seal(to, label, content) })
		})
		if err == nil {
			kept, err = s.file.storage.open(note)
		}
	}
	if err != nil {
		return nil, err
	}
	inner, err := decrypt(kept, sealer.ReplyKey)
	opened := keptEnvelope{note, inner}
	if s.envelopes = true; isDamage(err) || errors.Is(err, io.EOF) {
		return nil, opened.spoilt(err)
	} else if err != nil {
		return nil, err
	}
	return io.NewSectionReader(opened, 0, inner.Size()), nil
}

// keptEnvelope removes a note that it cannot read, or every repeat of the send would fail.
type keptEnvelope struct {
	config.Note
	content io.ReaderAt
}

func (k keptEnvelope) ReadAt(p []byte, offset int64) (int, error) {
	n, err := k.content.ReadAt(p, offset)
	if isDamage(err) {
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

func encrypt(disk io.Writer, key age.Recipient, write func(io.Writer) error) error {
	sealed, err := age.Encrypt(disk, key)
	if err != nil {
		return err
	}
	return cmp.Or(write(sealed), sealed.Close())
}

// dropEnvelopes follows a send that is saved.
func (s *Sending) dropEnvelopes() error {
	if !s.envelopes {
		return nil
	}
	notes, err := config.Notes(s.file.path)
	for _, note := range notes { // with those of an earlier run, whose files or reporters have changed
		if strings.HasPrefix(note.Name, envelopePrefix+s.job+"-") {
			err = errors.Join(err, note.Remove())
		}
	}
	s.envelopes = false
	return errors.Join(err, s.file.sweepSends())
}

// sweepSends removes what sends that have died no longer need: their locks, and envelopes that are old or belong to no record.
func (f *File) sweepSends() error {
	jobs, err := f.sendJobs()
	for _, job := range jobs {
		_, lockErr := f.hasDied(job)
		err = cmp.Or(err, lockErr)
	}
	if err != nil || f.Reporters == nil {
		return err
	}
	notes, err := config.Notes(f.path)
	for _, note := range notes {
		rest, isEnvelope := strings.CutPrefix(note.Name, envelopePrefix)
		if job, _, _ := strings.Cut(rest, "-"); isEnvelope && err == nil && !f.needsEnvelope(job, note, notes) {
			var unlock func()
			if unlock, err = config.TryLock(f.path, job); unlock != nil {
				err = note.Remove()
				unlock()
			}
		}
	}
	return err
}

func (f *File) needsEnvelope(job string, note config.Note, all []config.Note) bool {
	if strings.HasPrefix(job, sendPrefix) {
		return note.Age() < envelopeLife
	}
	return slices.ContainsFunc(f.earlierSends, func(r earlierSend) bool { return r.ID == job }) ||
		slices.ContainsFunc(f.carried, func(part carried) bool { return part.Envelope == note.Name }) ||
		slices.ContainsFunc(all, func(record config.Note) bool { return record.Name == job })
}
