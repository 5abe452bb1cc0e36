package conversation

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"strings"

	"filippo.io/age"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/steady"
	"lanternpost/internal/seal"
)

// A letter's copy is a note that holds an uncompressed zip archive, sealed with age. Only the conversation's file has its key,
// so locking that locks the copy, and the update that drops the key erases it. A file's entry has its number for a name, and its name for a comment.
const copyPrefix, textEntry, unsealedEntry, keyedEntry = "letter-", "text", "unsealed", "keyed"

// noName ends the path of a file that has none, which its place in the letter would otherwise stand for.
const noName = "\x00no name"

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

func (f *File) copyOf(r queued) config.Note {
	return config.Note{Name: copyPrefix + r.ID, Beside: f.path}
}

// holdCopy keeps a copy from being swept away while the file has no key for it.
func (f *File) holdCopy(r queued) (_ config.Note, release func(), _ error) {
	note := f.copyOf(r)
	release, err := f.storage.lock(context.Background(), note.Name)
	return note, release, err
}

func (f *File) holdsKeyOf(note config.Note) bool {
	return f.hasRecord(strings.TrimPrefix(note.Name, copyPrefix))
}

// notes lists those of an earlier release's sends that have ended, and the copies of letters.
func (f *File) notes() (ended, copies []config.Note, _ error) {
	all, err := f.storage.notes()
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
	sum     io.Writer    // gets bytes that are the same only for the same letter
	sealer  *seal.Source // or nil
	file    *File
	archive *zip.Writer

	met    twins
	keyed  keyedLetter
	summed bool // sum has had all of the letter, even if the disk has not
}

func (p *packer) writeCopy(note config.Note, text []byte, files []Enclosure) (key string, _ error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return "", err
	}
	return identity.String(), p.file.storage.fill(note, func(disk io.Writer) error {
		lenient := &lenientWriter{to: disk} // the letter may turn out to need no copy
		err := encrypt(lenient, identity.Recipient(), func(to io.Writer) error {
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
	plain, textSealer := unsealed{Text: text, Sizes: make([]int64, len(files))}, p.sealer
	if text == nil {
		textSealer = nil
	}
	_, _, err = p.add(textEntry, Enclosure{Content: bytes.NewReader(text)}, textSealer, p.file.textLabel(p.file.digestOfKey(p.key)))
	for i := 0; i < len(files) && err == nil; i++ {
		plain.Sizes[i], err = p.addFile(fmt.Sprint(i), files[i])
	}
	if err == nil && p.sealer != nil {
		plain.Readers, plain.For, plain.Sealing = p.sealer.Reporters, p.sealer.For, rand.Text()
		err = p.addJSON(unsealedEntry, plain)
	}
	if p.keyed.Key = []byte(p.key); err != nil {
		return err
	}
	return p.addJSON(keyedEntry, p.keyed)
}

func (p *packer) addFile(entry string, file Enclosure) (size int64, err error) {
	name, digest := file.SentName(), []byte(nil)
	add := func(file Enclosure, foreseen []byte) (err error) {
		size, digest, err = p.add(entry, file, p.sealer, p.file.fileLabel(p.file.digestOfKey(p.key), name, p.met[name][string(foreseen)], p.met.namesakes(name)))
		return err
	}
	if p.sealer != nil && p.met[name] != nil { // it may be a twin, and its label goes before its content
		err = p.file.digestFirst(file, add)
	} else {
		err = add(file, nil)
	}
	p.keyed.Digests, p.keyed.Twins = append(p.keyed.Digests, digest), append(p.keyed.Twins, p.met.add(name, string(digest)))
	return size, err
}

// digestFirst gives use a file and the digest of its content. What can be read only once waits on disk, under a key that is never stored.
func (f *File) digestFirst(file Enclosure, use func(_ Enclosure, digest []byte) error) (err error) {
	digest := sha256.New()
	readInto := func(to io.Writer) error {
		_, err := file.read(func(from io.Reader) error { _, err := io.Copy(io.MultiWriter(to, digest), from); return err })
		return err
	}
	if file.Content == nil {
		if err := readInto(io.Discard); err != nil {
			return err
		}
		return use(file, digest.Sum(nil))
	}
	key, err := age.GenerateX25519Identity()
	if err != nil {
		return err
	}
	note, release, err := f.holdCopy(queued{ID: rand.Text()})
	if err != nil {
		return err
	}
	defer release()
	defer func() { err = errors.Join(err, f.storage.remove(note)) }()
	if err := f.storage.fill(note, func(disk io.Writer) error { return encrypt(disk, key.Recipient(), readInto) }); err != nil {
		return err
	}
	kept, err := f.storage.open(note)
	if err != nil {
		return err
	}
	if file.Content, err = decrypt(kept, key); err != nil {
		return err
	}
	return use(file, digest.Sum(nil))
}

func (p *packer) addJSON(name string, value any) error {
	entry, err := p.archive.CreateHeader(&zip.FileHeader{Name: name})
	if err != nil {
		return err
	}
	return json.NewEncoder(entry).Encode(value)
}

func (p *packer) add(name string, file Enclosure, sealer *seal.Source, label seal.Label) (size int64, digest []byte, _ error) {
	entry, err := p.archive.CreateHeader(&zip.FileHeader{Name: name, Comment: file.SentName()})
	if err != nil {
		return 0, nil, err
	}
	sum := sha256.New()
	size, err = file.read(func(content io.Reader) error {
		if content = io.TeeReader(content, sum); sealer != nil {
			return sealer.Seal(entry, label, content)
		}
		_, err := io.Copy(entry, content)
		return err
	})
	digest = sum.Sum(nil)
	fmt.Fprintf(p.sum, "%x %x ", digest, file.SentName())
	return size, digest, err
}

// keyedLetter is the last entry. It gives the parts the names that a send without the outbox would. Earlier releases left it out of a letter that was sealed, or had no key.
type keyedLetter struct {
	Key     []byte
	Digests [][]byte
	Twins   []int // how many came before each file
}

// unsealed is an entry of a sealed letter's copy. It has what the outbox shows, and cannot get from the envelopes.
type unsealed struct {
	Text    []byte
	Sizes   []int64
	Readers seal.Cards
	For     string
	// Sealing keeps its uploads apart from those of the same letter's earlier copies, whose bytes differ.
	Sealing string
}

type letterCopy struct {
	key         string
	text, words []byte
	files       []Attachment
	readers     seal.Cards
	reporter    string
	sealing     string
}

func decrypt(file *io.SectionReader, key age.Identity) (*io.SectionReader, error) {
	opened, size, err := age.DecryptReaderAt(file, file.Size(), key)
	return io.NewSectionReader(opened, 0, size), err
}

func decryptCopy(file *io.SectionReader, key string) (*io.SectionReader, error) {
	identity, err := age.ParseX25519Identity(key)
	if err != nil {
		return nil, err
	}
	return decrypt(file, identity)
}

// checkCopy reads a copy to its end.
func (f *File) checkCopy(r queued) error {
	file, err := f.storage.open(f.copyOf(r))
	if err != nil {
		return err
	}
	opened, err := decryptCopy(file, r.CopyKey)
	if err == nil {
		_, err = io.Copy(io.Discard, opened)
	}
	return err
}

func readCopy(file *io.SectionReader, key string) (letter letterCopy, _ error) {
	opened, err := decryptCopy(file, key)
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
		l.words, l.readers, l.reporter, l.sealing = plain.Text, plain.Readers, plain.For, plain.Sealing
		for i, file := range l.files {
			l.files[i].Envelope, l.files[i].Size = io.NewSectionReader(file.Data, 0, file.Size), plain.Sizes[i]
			l.files[i].Content = plain.Sealing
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
	err := json.NewDecoder(data).Decode(&keyed)
	if err != nil || len(keyed.Digests) != len(l.files) || keyed.Twins != nil && len(keyed.Twins) != len(l.files) {
		return cmp.Or(err, zip.ErrFormat)
	}
	l.key = string(keyed.Key)
	met := twins{}
	for i := range l.files {
		file := &l.files[i]
		if file.Content = string(keyed.Digests[i]); keyed.Twins != nil {
			file.Path, file.twinsBefore = PathUnder(cmp.Or(file.Name, noName), file.Path), keyed.Twins[i]
			continue
		}
		// An earlier release knew a twin, or a file without a name, by its place. It may have begun to deliver them so.
		if file.Path = PathUnder(file.Name, file.Path); met.add(file.Name, file.Content) > 0 {
			file.twinsBefore = i
		}
	}
	return nil
}

// copied is a file within a copy, whose damage shows only as it is read.
type copied struct{ io.ReaderAt }

func (c copied) ReadAt(p []byte, offset int64) (int, error) {
	n, err := c.ReaderAt.ReadAt(p, offset)
	if isDamage(err) {
		err = unreadable(err)
	}
	return n, err
}

// unreadable adds ErrUnreadable to a failure, unless that says nothing of the copy.
func unreadable(cause error) error {
	if !isDamage(cause) && !errors.Is(cause, io.EOF) {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, cause)
}
