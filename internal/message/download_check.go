package message

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
)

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

// differsFrom compares the file's digest with what a destination holds before an end that it is yet to be given.
// It fails with ErrUnchecked if it cannot.
func (f File) differsFrom(content io.ReaderAt, end []byte) (bool, error) {
	if f.Size == 0 {
		return false, nil
	} else if content == nil || f.Digest == (Digest{}) {
		return false, ErrUnchecked
	}
	sum := sha256.New()
	if _, err := io.Copy(sum, io.MultiReader(io.NewSectionReader(content, 0, f.Size-int64(len(end))), bytes.NewReader(end))); err != nil {
		return false, fmt.Errorf("%w: %w", ErrUnchecked, err)
	}
	return Digest(sum.Sum(nil)) != f.Digest, nil
}
