package message

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
)

// contentOf returns what a destination that is not empty holds, or nil if that cannot be read. It opens a file again that is open only for writing.
func contentOf(to Destination) (_ io.ReaderAt, done func()) {
	content, has := to.(io.ReaderAt)
	if reader, reads := to.(io.ReadSeeker); reads && !has {
		content, has = seekingReader{reader}, true
	}
	if has {
		if read, _ := content.ReadAt(make([]byte, 1), 0); read == 1 {
			return content, func() {}
		}
	}
	written, isFile := to.(*os.File)
	if !isFile {
		return nil, func() {}
	}
	readable, err := os.Open(written.Name())
	if err != nil {
		return nil, func() {}
	}
	done = func() { _ = readable.Close() } // it was only read
	one, _ := written.Stat()
	if other, _ := readable.Stat(); !os.SameFile(one, other) {
		return nil, done
	}
	return readable, done
}

// seekingReader leaves a destination where it was, for the next write.
type seekingReader struct{ io.ReadSeeker }

func (r seekingReader) ReadAt(into []byte, at int64) (int, error) {
	was, err := r.Seek(0, io.SeekCurrent)
	if err != nil {
		return 0, err
	} else if _, err := r.Seek(at, io.SeekStart); err != nil {
		return 0, err
	}
	read, err := io.ReadFull(r, into)
	if _, err := r.Seek(was, io.SeekStart); err != nil {
		return 0, err
	}
	return read, err
}

// endOf returns what may not be synced of content of that size, or nil if it cannot be read.
func endOf(content io.ReaderAt, size int64) []byte {
	if content == nil {
		return nil
	}
	end := make([]byte, min(size, MostUnsynced))
	if read, _ := content.ReadAt(end, size-int64(len(end))); read < len(end) {
		return nil
	}
	return end
}

func (f File) canCheck(content io.ReaderAt) bool { return content != nil && f.Digest != Digest{} }

// differsFrom compares the file's digest with what a destination holds before an end that it is yet to be given.
// It fails with ErrUnchecked if it cannot.
func (f File) differsFrom(content io.ReaderAt, end []byte) (bool, error) {
	if f.Size == 0 {
		return false, nil
	} else if !f.canCheck(content) {
		return false, ErrUnchecked
	}
	sum := sha256.New()
	if _, err := io.Copy(sum, io.MultiReader(io.NewSectionReader(content, 0, f.Size-int64(len(end))), bytes.NewReader(end))); err != nil {
		return false, fmt.Errorf("%w: %w", ErrUnchecked, err)
	}
	return Digest(sum.Sum(nil)) != f.Digest, nil
}
