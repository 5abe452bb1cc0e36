package conversation

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

const (
	// MaxFiles is the most files in one letter.
	MaxFiles = 1000
	// sendPrefix starts the name of the lock that a send holds for as long as it lives.
	sendPrefix = "send_"
)

// Attachment is a file of a letter.
type Attachment struct {
	Name string
	Size int64
	Data io.ReaderAt
	// Check, unless it is nil, fails once the file holds anything else than Data did at first.
	Check func() error
	// Path has the file's name for its last element. See PathUnder.
	Path string
	// Content is a digest of what it holds.
	Content string
	// Envelope, if the file is sealed, travels in its place.
	Envelope *io.SectionReader

	twinsBefore int
	resumeKey   string // of its first upload
	identity    string // which every sealing of it has
	plainName   string // from its key, name and content
	sealedName  string // from those and its readers
	earlier     carried
}

// Unchanged fails if what is being sent is no longer all of the file.
func (a Attachment) Unchanged() error {
	if a.Check == nil {
		return nil
	}
	return a.Check()
}

// PathUnder returns a file's Path.
func PathUnder(name, path string) string {
	if name == filepath.Base(path) {
		return path
	}
	return path + "/" + strings.ReplaceAll(name, "/", "\x00")
}

// Sending is a letter that is ready to leave. Each part has a name that follows from the letter's key and the part's content, and the
// inbox saves each name once. So nothing has to be recorded before a part leaves, and to send it again is always safe.
type Sending struct {
	Text  []byte // as it travels, or nil if there is none
	Words []byte // as it was written
	For   string // the one reporter for whom it is sealed, if any
	Files []Attachment
	// Problem is why a queued letter must not leave.
	Problem error

	file            *File
	key             string     // a digest of the one that the source gave
	queued          queued     // zero unless it is in the outbox
	readers         seal.Cards // for whom it is sealed
	textName        message.Salt
	isNamedSealed   bool         // its names do not follow from its envelopes
	carriedTextName message.Salt // from its readers too
	earlierText     carried
	job             string // the lock that it holds, unless it is queued
	envelopes       bool   // it has made or found some
	unlock          func()
}

// describe returns a send that has only its names.
func (f *File) describe(sealer *seal.Source, key string, text []byte, files []Attachment) *Sending {
	met := twins{}
	for i, file := range files {
		files[i].twinsBefore = met.add(file.Name, file.Content)
	}
	s := &Sending{Text: text, Words: text, Files: files, file: f, key: f.digestOfKey(key), job: sendPrefix + rand.Text()}
	if sealer != nil {
		if s.readers, s.For = sealer.Reporters, sealer.For; files != nil { // its next run must find the envelopes
			s.job = sendPrefix + s.digest("\x15")
		}
	}
	s.nameParts(s.readers)
	return s
}

// Begin starts a send without the outbox, of text, which is nil if there is none, and of files. It seals them unless sealer is nil. Call Close in the end.
func (f *File) Begin(ctx context.Context, sealer *seal.Source, key string, text []byte, files []Attachment) (_ *Sending, err error) {
	s := f.describe(sealer, key, text, files)
	if s.unlock, err = f.awaitTurn(ctx, s.job); err != nil {
		return nil, err
	}
	if err = s.adoptEarlier(); err == nil {
		err = f.sweepSends()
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

// Close ends what Begin has begun. It leaves the envelopes for the next run, unless the conversation is gone.
func (s *Sending) Close() {
	if s.unlock == nil {
		return
	}
	if _, err := os.Stat(s.file.path); errors.Is(err, fs.ErrNotExist) { // it may have been erased before they were written
		_ = s.dropEnvelopes() // the send has failed already
	}
	s.unlock()
}

// Readers returns the names of those for whom it is sealed.
func (s *Sending) Readers() []string { return s.readers.Names() }

// Letter returns the ID that Queue gave, or "" for a send that has no copy.
func (s *Sending) Letter() string { return s.queued.Letter }

// Under one key, two files are the same if they have the same name and content, and as many twins before them in their letters.
// Nothing else counts: not a path, the order, the letter's other files, or whether it was sent or queued.

// twins counts the files of one letter, by their names and then by the digests of their content.
type twins map[string]map[string]int

// add returns how many of that name and content came before.
func (t twins) add(name, content string) int {
	if t[name] == nil {
		t[name] = map[string]int{}
	}
	t[name][content]++
	return t[name][content] - 1
}

// namesakes returns how many of that name have come.
func (t twins) namesakes(name string) (count int) {
	for _, equal := range t[name] {
		count += equal
	}
	return count
}

func (c *Conversation) digestOfKey(key string) string { return c.digest("\x07" + key) }

func (c *Conversation) baseDigest(path string) string { return c.digest("\x02" + filepath.Base(path)) }

// digest returns one that no letter under another key has.
func (s *Sending) digest(what string) string { return s.file.digestUnder(s.key, what) }

// digestUnder takes "" for an earlier release's send that had no key.
func (c *Conversation) digestUnder(key, what string) string {
	if key != "" {
		what = "\x08" + key + what
	}
	return c.digest(what)
}

func (c *Conversation) textLabel(key string) seal.Label {
	return seal.Label{Tag: c.digest("\x0c" + key)}
}

// fileLabel leaves out the content, which a reporter compares itself.
func (c *Conversation) fileLabel(key, name string, twinsBefore, namesakesBefore int) seal.Label {
	tag := func(before int) string { return c.digest(fmt.Sprintf("\x0d%d %s", before+1, key)) }
	label := seal.Label{Tag: tag(twinsBefore), IsFile: true, Name: []byte(name)}
	if namesakesBefore != twinsBefore {
		label.Was = tag(namesakesBefore)
	}
	return label
}

func (f *File) awaitTurn(ctx context.Context, job string) (done func(), _ error) {
	if f.AwaitTurn != nil {
		return f.AwaitTurn(ctx, job)
	}
	return f.TakeTurn(ctx, job)
}

func (f *File) hasDied(job string) (bool, error) {
	unlock, err := f.storage.tryLock(job)
	if unlock != nil {
		unlock()
	}
	return unlock != nil, err
}

// sendJobs lists the locks of the sends that are under way, or were killed.
func (f *File) sendJobs() (jobs []string, _ error) {
	all, err := config.Locks(f.path)
	for _, job := range all {
		if strings.HasPrefix(job, sendPrefix) {
			jobs = append(jobs, job)
		}
	}
	return jobs, err
}
