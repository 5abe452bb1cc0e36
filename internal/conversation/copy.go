package conversation

import (
	"archive/zip"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"filippo.io/age"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/steady"
	"lanternpost/internal/seal"
)

// A letter's copy is a note that holds an uncompressed zip archive, sealed with age. Only the conversation's file has its key,
// so locking that locks the copy, and the update that drops the key erases it. A file's entry has its number for a name, and its name for a comment.
const copyPrefix, textEntry, unsealedEntry, keyedEntry = "letter-", "text", "unsealed", "keyed"

// ErrUnreadable means that a letter in the outbox cannot be sent.
var ErrUnreadable = errors.New("the outbox's copy of a letter is missing or damaged")

// Enclosure is a file to copy. It is read from Content, or if that is nil, from Path.
type Enclosure struct {
	Path    string
	Name    string
	Content io.Reader
}

// SentName returns the name that the service sees.
func (e Enclosure) SentName() string {
	if e.Path == "" {
		return e.Name
	}
	return cmp.Or(e.Name, filepath.Base(e.Path))
}

// read gives use the content, and returns how much that has taken.
func (e Enclosure) read(use func(io.Reader) error) (int64, error) {
	if e.Content != nil {
		counted := &io.LimitedReader{R: e.Content, N: math.MaxInt64}
		err := use(counted)
		return math.MaxInt64 - counted.N, err
	}
	file, err := steady.Open(e.Path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	size, err := Enclosure{Content: io.NewSectionReader(file, 0, file.Size()+1)}.read(use)
	if err == nil && size != file.Size() {
		err = fmt.Errorf("%s does not have the size that its file system gives", e.Path)
	}
	return size, err
}

func (f *File) copyOf(r record) config.Note {
	return config.Note{Name: copyPrefix + r.ID, Beside: f.path}
}

func (f *File) holdsKeyOf(note config.Note) bool {
	return f.record(strings.TrimPrefix(note.Name, copyPrefix)) != nil
}

// notes lists those of sends that have ended, and the copies of letters.
func (f *File) notes() (ended, copies []config.Note, _ error) {
	all, err := config.Notes(f.path)
	for _, note := range all {
		if strings.HasPrefix(note.Name, copyPrefix) {
			copies = append(copies, note)
		} else if !strings.HasPrefix(note.Name, envelopePrefix) {
			ended = append(ended, note)
		}
	}
	return ended, copies, err
}

// packer writes one letter's copy.
type packer struct {
	key     string
	sum     io.Writer    // with a key, gets bytes that are the same only for the same letter
	sealer  *seal.Source // or nil
	labels  labeller
	archive *zip.Writer

	digests [][]byte // with a key, those of the text and of each file
	summed  bool     // sum has had all of the letter, even if the disk has not
}

func (p *packer) writeCopy(note config.Note, text []byte, files []Enclosure) (key string, _ error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return "", err
	}
	return identity.String(), note.Fill(func(disk io.Writer) error {
		lenient := &lenientWriter{to: disk}
		if p.key != "" { // the letter may turn out to need no copy
			disk = lenient
		}
		err := encrypt(disk, identity, func(to io.Writer) error {
			p.archive = zip.NewWriter(to)
			return cmp.Or(p.pack(text, files), p.archive.Close())
		})
		p.summed = err == nil
		return cmp.Or(err, lenient.err)
	})
}

// lenientWriter keeps its first error to itself, and discards what follows.
type lenientWriter struct {
	to  io.Writer
	err error
}

func (w *lenientWriter) Write(p []byte) (int, error) {
	if w.err == nil {
		_, w.err = w.to.Write(p)
	}
	return len(p), nil
}

func (p *packer) pack(text []byte, files []Enclosure) (err error) {
	plain, textSealer := unsealed{text, make([]int64, len(files)), nil}, p.sealer
	if text == nil {
		textSealer = nil
	}
	_, err = p.add(textEntry, Enclosure{Content: bytes.NewReader(text)}, textSealer, p.labels.ofText())
	for i := 0; i < len(files) && err == nil; i++ {
		var label seal.Label
		if label, err = p.labelOf(files[i], files); err == nil {
			plain.Sizes[i], err = p.add(fmt.Sprint(i), files[i], p.sealer, label)
		}
	}
	if err == nil && p.sealer != nil {
		plain.Readers = p.sealer.Reporters
		fmt.Fprint(p.sum, plain.Readers)
		return p.addJSON(unsealedEntry, plain)
	} else if err == nil && p.key != "" {
		return p.addJSON(keyedEntry, keyedLetter{[]byte(p.key), p.digests[1:]})
	}
	return err
}

// labelOf returns the label that a send without the outbox would give. Only among namesakes does that depend on the content.
func (p *packer) labelOf(file Enclosure, all []Enclosure) (_ seal.Label, err error) {
	content := sha256.New()
	isNamesake := func(other Enclosure) bool { return other.Path != file.Path && other.SentName() == file.SentName() }
	if p.sealer != nil && p.key != "" && file.Content == nil && slices.ContainsFunc(all, isNamesake) {
		_, err = file.read(func(from io.Reader) error { _, err := io.Copy(content, from); return err })
	}
	return p.labels.ofFile(file.SentName(), string(content.Sum(nil))), err
}

func (p *packer) addJSON(name string, value any) error {
	entry, err := p.archive.CreateHeader(&zip.FileHeader{Name: name})
	if err != nil {
		return err
	}
	return json.NewEncoder(entry).Encode(value)
}

func (p *packer) add(name string, file Enclosure, sealer *seal.Source, label seal.Label) (size int64, _ error) {
	entry, err := p.archive.CreateHeader(&zip.FileHeader{Name: name, Comment: file.SentName()})
	if err != nil {
		return 0, err
	}
	digest := sha256.New()
	size, err = file.read(func(content io.Reader) error {
		if p.key != "" {
			content = io.TeeReader(content, digest)
		}
		if sealer != nil {
			return sealer.Seal(entry, label, content)
		}
		_, err := io.Copy(entry, content)
		return err
	})
	p.digests = append(p.digests, digest.Sum(nil))
	fmt.Fprintf(p.sum, "%x %x ", digest.Sum(nil), file.SentName())
	return size, err
}

// keyedLetter is the last entry of an unsealed letter that has a key. It gives the parts the IDs that a send without the outbox would.
type keyedLetter struct {
	Key     []byte
	Digests [][]byte
}

// unsealed is the last entry of a sealed letter's copy. It has what the outbox shows, and cannot get from the envelopes.
type unsealed struct {
	Text    []byte
	Sizes   []int64
	Readers seal.Cards
}

type letterCopy struct {
	key         string
	text, words []byte
	files       []Attachment
	readers     seal.Cards
}

func decrypt(file *os.File, key *age.X25519Identity) (*io.SectionReader, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	opened, size, err := age.DecryptReaderAt(file, info.Size(), key)
	return io.NewSectionReader(opened, 0, size), err
}

func readCopy(file *os.File, key string) (letter letterCopy, _ error) {
	identity, err := age.ParseX25519Identity(key)
	if err != nil {
		return letter, err
	}
	opened, err := decrypt(file, identity)
	if err != nil {
		return letter, err
	}
	archive, err := zip.NewReader(opened, opened.Size())
	for i := 0; err == nil && i < len(archive.File); i++ {
		entry := archive.File[i]
		offset, offsetErr := entry.DataOffset()
		err = cmp.Or(offsetErr, letter.take(entry, io.NewSectionReader(opened, offset, int64(entry.UncompressedSize64))))
	}
	return letter, err
}

func (l *letterCopy) take(entry *zip.File, data *io.SectionReader) (err error) {
	switch {
	case entry.Name == unsealedEntry:
		var plain unsealed
		if err = json.NewDecoder(data).Decode(&plain); err != nil || len(plain.Sizes) != len(l.files) {
			return cmp.Or(err, zip.ErrFormat)
		}
		l.words, l.readers = plain.Text, plain.Readers
		for i, file := range l.files {
			l.files[i].Envelope, l.files[i].Size = io.NewSectionReader(file.Data, 0, file.Size), plain.Sizes[i]
		}
	case entry.Name == keyedEntry:
		return l.takeKey(data)
	case entry.Name != textEntry:
		l.files = append(l.files, Attachment{Name: entry.Comment, Size: data.Size(), Data: copied{data}, Path: entry.Name})
	case data.Size() > 0:
		l.text, err = io.ReadAll(data)
		l.words = l.text
	}
	return err
}

func (l *letterCopy) takeKey(data io.Reader) error {
	var keyed keyedLetter
	if err := json.NewDecoder(data).Decode(&keyed); err != nil || len(keyed.Digests) != len(l.files) {
		return cmp.Or(err, zip.ErrFormat)
	}
	l.key = string(keyed.Key)
	seen := map[string]bool{}
	for i, file := range l.files {
		content := string(keyed.Digests[i])
		if l.files[i].Path, l.files[i].Content = PathUnder(file.Name, file.Path), content; seen[content+file.Name] {
			l.files[i].Content += file.Path // so that twins both arrive
		}
		seen[content+file.Name] = true
	}
	return nil
}

// copied is a file within a copy, whose damage shows only as it is read.
type copied struct{ io.ReaderAt }

func (c copied) ReadAt(p []byte, offset int64) (int, error) {
	n, err := c.ReaderAt.ReadAt(p, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return n, err
}
