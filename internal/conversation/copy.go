package conversation

import (
	"archive/zip"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"filippo.io/age"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/steady"
)

// A letter's copy is a note that holds an uncompressed zip archive, sealed with age. Only the conversation's file has its key,
// so locking that locks the copy, and the update that drops the key erases it. A file's entry has its number for a name, and its name for a comment.
const copyPrefix, textEntry = "letter-", "text"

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

func (e Enclosure) copyTo(to io.Writer) (int64, error) {
	if e.Content != nil {
		return io.Copy(to, e.Content)
	}
	file, err := steady.Open(e.Path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	size, err := io.Copy(to, io.NewSectionReader(file, 0, file.Size()+1))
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
		} else {
			ended = append(ended, note)
		}
	}
	return ended, copies, err
}

// writeCopy gives sum bytes that are the same only for the same letter.
func writeCopy(note config.Note, text []byte, files []Enclosure, sum io.Writer) (key string, _ error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return "", err
	}
	return identity.String(), note.Fill(func(disk io.Writer) error {
		sealed, err := age.Encrypt(disk, identity.Recipient())
		if err != nil {
			return err
		}
		archive := zip.NewWriter(sealed)
		return cmp.Or(pack(archive, text, files, sum), archive.Close(), sealed.Close())
	})
}

func pack(archive *zip.Writer, text []byte, files []Enclosure, sum io.Writer) error {
	add := func(name string, file Enclosure) error {
		entry, err := archive.CreateHeader(&zip.FileHeader{Name: name, Comment: file.SentName()})
		if err != nil {
			return err
		}
		size, err := file.copyTo(io.MultiWriter(entry, sum))
		fmt.Fprintf(sum, " %s %x %d", name, file.SentName(), size)
		return err
	}
	err := add(textEntry, Enclosure{Content: strings.NewReader(string(text))})
	for i := 0; i < len(files) && err == nil; i++ {
		err = add(fmt.Sprint(i), files[i])
	}
	return err
}

func readCopy(sealed *os.File, key string) (text []byte, files []Attachment, _ error) {
	identity, keyErr := age.ParseX25519Identity(key)
	info, err := sealed.Stat()
	if err := cmp.Or(keyErr, err); err != nil {
		return nil, nil, err
	}
	opened, size, err := age.DecryptReaderAt(sealed, info.Size(), identity)
	if err != nil {
		return nil, nil, err
	}
	archive, err := zip.NewReader(opened, size)
	if err != nil {
		return nil, nil, err
	}
	for _, entry := range archive.File {
		offset, err := entry.DataOffset()
		data := io.NewSectionReader(opened, offset, int64(entry.UncompressedSize64))
		if entry.Name != textEntry {
			files = append(files, Attachment{Name: entry.Comment, Size: data.Size(), Data: copied{data}, Path: entry.Name})
		} else if err == nil && data.Size() > 0 {
			text, err = io.ReadAll(data)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return text, files, nil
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
