package folder

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
)

// partSuffix ends the name of a file that is not whole yet.
const partSuffix = ".part"

// partialFile takes its final name at its last sync, which is before the inbox hears that it is taken.
// From just before its last write, a hidden file holds the digest of the whole. So a later run can
// tell whether it is whole, even if the inbox has deleted the file by then.
type partialFile struct {
	*os.File
	final string
	size  int64
	ended bool // this run has written its last byte. The length may be that of a spoilt copy.
}

func digestPath(final string) string {
	return filepath.Join(filepath.Dir(final), "."+filepath.Base(final)+".sha256")
}

func digestOf(content io.Reader) ([]byte, error) {
	digest := sha256.New()
	_, err := io.Copy(digest, content)
	return digest.Sum(nil), err
}

// Write implements message.Destination.
func (p *partialFile) Write(piece []byte) (int, error) {
	offset, err := p.Seek(0, io.SeekCurrent)
	if err == nil && offset+int64(len(piece)) == p.size {
		var digest []byte
		if digest, err = digestOf(io.MultiReader(io.NewSectionReader(p, 0, offset), bytes.NewReader(piece))); err == nil {
			err = os.WriteFile(digestPath(p.final), digest, 0o600)
		}
	}
	if err != nil {
		return 0, err
	}
	written, err := p.File.Write(piece)
	p.ended = offset+int64(written) == p.size
	return written, err
}

// Sync implements message.Destination.
func (p *partialFile) Sync() error {
	if !p.ended {
		return p.File.Sync()
	}
	return p.finish()
}

// finish gives a part that is known to be whole its final name.
func (p *partialFile) finish() error {
	if err := p.File.Sync(); err != nil {
		return err
	}
	if err := errors.Join(p.Close(), os.Rename(p.Name(), p.final), config.SyncDir(filepath.Dir(p.final))); err != nil {
		return err
	}
	return dropPart(p.final)
}

// finishIfWhole gives a part its final name, if an earlier run wrote all of it.
func finishIfWhole(final string) error {
	want, err := os.ReadFile(digestPath(final))
	if err != nil || exists(final) {
		return unlessMissing(err)
	}
	part, err := os.OpenFile(final+partSuffix, os.O_RDWR, 0)
	if err != nil {
		return unlessMissing(err)
	}
	defer part.Close()
	if err := rewriteEnd(part); err != nil {
		return err
	} else if got, err := digestOf(part); err != nil || !bytes.Equal(got, want) {
		return err
	}
	return (&partialFile{File: part, final: final}).finish()
}

// rewriteEnd writes again what a download may not have synced. After a sync has failed, the
// system can keep those bytes in its cache, and have the next succeed without writing them.
func rewriteEnd(part *os.File) error {
	info, err := part.Stat()
	if err != nil {
		return err
	}
	from := max(0, info.Size()-message.MostUnsynced)
	_, err = io.Copy(io.NewOffsetWriter(part, from), io.NewSectionReader(part, from, message.MostUnsynced))
	return err
}

// dropPart removes what is left of an unfinished download.
func dropPart(final string) error {
	if !exists(final) {
		if err := unlessMissing(os.Remove(final + partSuffix)); err != nil {
			return err
		}
	}
	return unlessMissing(os.Remove(digestPath(final)))
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
