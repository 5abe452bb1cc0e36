package conversation

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lanternpost/internal/base/config"
	"lanternpost/internal/seal"
)

// ErrOthersUpload means that an inherited upload cannot count for this command.
var ErrOthersUpload = errors.New("the upload is another command's")

// Sending is one run of a send. It is a repeat only if a command with the same text and files has died
// unfinished, and no reply has been shown since that began to deliver. Any other run is new, and so are all its parts.
type Sending struct {
	Text  []byte // as it travels, or nil if there is none
	Words []byte // a queued letter's text, as it was written
	For   string // the one reporter for whom a queued letter was sealed, if any
	Files []Attachment
	// Repeats is set if it carries on a command that died.
	Repeats bool
	// MayDouble is set if a command that died, and that it does not carry on, may have delivered some of the same.
	MayDouble bool
	// Beside is set if the same command is still running, and so delivers the same too.
	Beside bool
	// Problem is why a queued letter must not leave.
	Problem error

	file      *File
	head      record     // without its parts
	key       string     // a digest of the one that the source gave, if any
	reporter  string     // a digest of the name of the one who alone is to open it, if any
	readers   seal.Cards // for whom it is sealed
	envelopes []keptEnvelope
	textName  string
	files     []part            // with only their digests
	keyed     map[string]string // the first resume key of each file under the source's key, by the name of its part
	unlock    func()
}

// BeginUnder starts a send of text, which is nil if there is none, and of files. Call Close in the end. Whenever
// the same text or file is sent under the same key, the service knows it by the same id. An empty key is none.
func (f *File) BeginUnder(ctx context.Context, key string, text []byte, files []Attachment) (*Sending, error) {
	return f.BeginSealed(ctx, nil, key, text, files)
}

// BeginSealed is BeginUnder, and seals the text and the files unless sealer is nil.
// A send for another reporter is never a repeat, but one whose reporters have only changed is.
func (f *File) BeginSealed(ctx context.Context, sealer *seal.Source, key string, text []byte, files []Attachment) (*Sending, error) {
	met := twins{}
	for i, file := range files {
		files[i].twinsBefore = met.add(file.Name, file.Content)
	}
	s, names, bases := f.newSending(key, text, files)
	if sealer != nil && sealer.For != "" {
		s.reporter = f.digest("\x0f" + sealer.For)
	}
	s.head = record{ID: rand.Text(), Command: f.digest("\x01" + strings.Join(slices.Sorted(slices.Values(names)), "") + s.reporter), Anywhere: s.anywhere()}
	if sealer != nil {
		s.head.Readers = f.digest(fmt.Sprint("\x10", s.head.Command, sealer.Reporters))
	}
	err := f.withDead(ctx, func(c *Conversation, dead []string) error {
		s.claim(c, dead, names, bases)
		s.noteIdentities(c)
		s.MayDouble = s.head.MayDouble || (c.unrepeatable || c.hasDoubts()) && s.key == ""
		unlock, err := config.Lock(ctx, f.path, s.head.ID)
		if err == nil {
			s.unlock = unlock
		}
		return err
	})
	if err == nil && f.record(s.head.ID) == nil { // a reply may be waiting for one that has a record
		err = f.GiveWay(ctx, replyJob, 2*ReplyWait)
	}
	if err == nil && sealer != nil {
		err = s.sealParts(ctx, sealer)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// newSending also returns the Name of each part, and the Base of each file.
func (f *File) newSending(key string, text []byte, files []Attachment) (_ *Sending, names, bases []string) {
	s := &Sending{Text: text, Files: files, file: f, keyed: map[string]string{}, unlock: func() {}}
	if key != "" {
		s.key = f.digestOfKey(key)
	}
	if text != nil {
		s.textName = s.nameOf("\x00" + string(text)) // no path holds a zero byte
		names = append(names, s.textName)
	}
	for _, file := range files {
		p := s.partOf(file)
		s.keyed[p.Name] = s.firstResumeKey(p.Base, file)
		s.files, names, bases = append(s.files, p), append(names, p.Name), append(bases, p.Base)
	}
	return s, names, bases
}

func (c *Conversation) digestOfKey(key string) string { return c.digest("\x07" + key) }

// nameOf returns the digest by which records know a part. Sends under different keys have none in common.
func (s *Sending) nameOf(what string) string {
	if s.key != "" {
		what = "\x08" + s.key + what
	}
	return s.file.digest(what)
}

func (c *Conversation) baseDigest(path string) string { return c.digest("\x02" + filepath.Base(path)) }

// claim takes over the record of the dead command that this one repeats. Without one, it takes over unfinished uploads of its files.
func (s *Sending) claim(c *Conversation, dead, names, bases []string) {
	if r := s.repeated(c, dead); r != nil {
		s.head.ID, s.head.MayDouble, s.Repeats = r.ID, r.MayDouble, true
		for _, p := range r.Parts {
			if !p.isText() && !p.Inherited {
				c.keepUpload(r.ID, p.ResumeKey)
			}
		}
		return
	} else if s.key != "" { // the key alone finds its uploads, and names what comes twice
		return
	}
	s.noteSameCommand(c)
	// Under another path, a file of the same name may be another, or may have moved.
	moved := func(p part) bool { return slices.Contains(bases, p.Base) && !slices.Contains(names, p.Name) }
	for _, id := range dead {
		s.head.MayDouble = s.head.MayDouble || slices.ContainsFunc(c.record(id).Parts, moved)
	}
	for _, id := range dead {
		for _, name := range names {
			own, other := s.record(c), c.record(id)
			found := other.part(name)
			if found == nil {
				continue
			} else if taken := own.part(name); taken != nil {
				if *taken == *found { // version 3 had it in both its note and the file for a moment
					other.drop(name)
				}
				continue
			}
			p, nameless := *found, other.Command == "" && other.Round == c.round
			if nameless || !p.isText() && !p.Saved {
				if other.Command == "" || p.Inherited { // or else it may have delivered that, and its repeat needs the key
					other.drop(name)
				}
				p.Inherited = p.Inherited || !nameless
				own.set(p)
			}
			if text := other.part(anyText); text != nil && s.textName != "" {
				own.set(part{Name: s.textName, After: text.After, Inherited: true})
			}
			other.drop(anyText)
			s.Repeats, s.head.MayDouble = s.Repeats || nameless, s.head.MayDouble || !nameless
			own.MayDouble = s.head.MayDouble
		}
	}
	// Before version 4 a part had no Base, so any such file may be one of these that has found no upload.
	unplaced := func(p part) bool { return !p.isText() && p.Base == "" }
	if slices.ContainsFunc(dead, func(id string) bool { return slices.ContainsFunc(c.record(id).Parts, unplaced) }) &&
		slices.ContainsFunc(s.files, func(p part) bool { return s.record(c).part(p.Name) == nil }) {
		s.head.MayDouble, s.record(c).MayDouble = true, true
	}
}

func (s *Sending) noteSameCommand(c *Conversation) {
	if s.key == "" && !s.head.isQueued() && slices.ContainsFunc(c.sends, func(r record) bool { return r.Command == s.head.Command }) {
		s.Beside = true
	}
}

// Announce records a send of files that has no record yet, so that the same command finds it while it waits for the inbox.
func (s *Sending) Announce() error {
	if s.key != "" || s.file.record(s.head.ID) != nil {
		return nil
	}
	_, err := s.BeginFiles(PathsOf(s.Files)...)
	return err
}

// record returns the send's own, which the file holds only while it has parts.
func (s *Sending) record(c *Conversation) *record {
	if c.record(s.head.ID) == nil {
		s.noteSameCommand(c)
		s.head.Round, s.head.Losses = c.round, c.State.Losses
		c.sends = append(c.sends, s.head)
	}
	return c.record(s.head.ID)
}

// SpansLoss reports whether a loss has been told since the send's first run began to deliver. The inbox may then lack what that has saved.
func (s *Sending) SpansLoss() bool {
	own := s.file.record(s.head.ID)
	return own != nil && own.Losses != s.file.State.Losses
}

// Receipts returns the numbers of the send's first files, as far as an earlier run has had receipts for them that still hold.
func (s *Sending) Receipts() (numbers []uint64) {
	own := s.file.record(s.head.ID)
	if own == nil || s.SpansLoss() {
		return nil
	}
	for _, file := range s.files {
		p := own.part(file.Name)
		if p == nil || !p.Saved || p.Number == 0 {
			break
		}
		numbers = append(numbers, p.Number)
	}
	return numbers
}

// HasLost reports whether a loss has named the text or the file that had that number on its receipt. The other number is zero.
func (s *Sending) HasLost(text, file uint64) bool {
	own := s.file.record(s.head.ID)
	return own != nil && slices.ContainsFunc(own.Parts, func(p part) bool { return p.Lost && p.isText() == (text != 0) && p.Number == text+file })
}

// Close lets a later command repeat this one, unless it has finished.
func (s *Sending) Close() {
	if _, err := os.Stat(s.file.path); errors.Is(err, fs.ErrNotExist) { // it may have been erased before they were written
		_ = s.dropEnvelopes() // the send has failed already
	}
	for _, envelope := range s.envelopes {
		_ = envelope.Close() // it was only read
	}
	s.unlock()
}

// Upload is how to send one file.
type Upload struct {
	ResumeKey string
	// Inherited is set if another command began it. Should that have finished it too, it does not count for this one.
	Inherited bool
}

// BeginFiles returns the uploads of the files at paths, once they are on disk.
func (s *Sending) BeginFiles(paths ...string) ([]Upload, error) { return s.uploads(paths, false) }

// Disinherit gives new uploads to those of the files at paths that have another command's.
func (s *Sending) Disinherit(paths []string) error {
	own := s.file.record(s.head.ID)
	if own == nil {
		return nil
	}
	inherited := slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		p := own.part(s.nameOf(path))
		return p == nil || !p.Inherited
	})
	if len(inherited) == 0 {
		return nil
	}
	_, err := s.uploads(inherited, true)
	return err
}

// RestartFile returns a new upload of the file at path.
func (s *Sending) RestartFile(path string) (Upload, error) {
	uploads, err := s.uploads([]string{path}, true)
	return uploads[0], err
}

func (s *Sending) uploads(paths []string, afresh bool) ([]Upload, error) {
	uploads := make([]Upload, len(paths))
	return uploads, s.file.Update(func(c *Conversation) {
		own := s.record(c)
		for i, path := range paths {
			name := s.nameOf(path)
			if old := own.part(name); afresh || old == nil || s.key != "" {
				file := s.fileNamed(name)
				p := part{Name: name, Base: c.baseDigest(path), Identity: file.Identity, Content: file.Content, ResumeKey: s.resumeKey(name, old, afresh)}
				if old != nil {
					p.Number = old.Number
				}
				own.set(p)
			}
			uploads[i] = Upload{own.part(name).ResumeKey, own.part(name).Inherited}
		}
	})
}

// resumeKey returns the key of a file's first upload, or of the one that follows old. Under the source's
// own key, every run tries the same ones in the same order, wherever the file is by then.
func (s *Sending) resumeKey(name string, old *part, afresh bool) string {
	switch {
	case s.key == "":
		return rand.Text()
	case afresh && old != nil:
		return s.nameOf("\x09" + old.ResumeKey)
	}
	return s.keyed[name]
}

// CarriesOn records that the inbox holds an inherited upload unfinished. From then on it is this command's own.
// It returns ErrOthersUpload if another command has kept it first.
func (s *Sending) CarriesOn(path string) error {
	taken := ErrOthersUpload
	err := s.file.Update(func(c *Conversation) {
		if p := s.record(c).part(s.nameOf(path)); p != nil {
			p.Inherited, taken = false, nil
			c.keepUpload(s.head.ID, p.ResumeKey)
		}
	})
	return cmp.Or(err, taken)
}

// FileSaved is the change which records that the inbox has had the file at path from this command.
func (s *Sending) FileSaved(c *Conversation, path string, number uint64) {
	if p := s.record(c).part(s.nameOf(path)); p != nil {
		p.Saved, p.Inherited, p.Lost, p.Number = true, false, false, number
	}
}
