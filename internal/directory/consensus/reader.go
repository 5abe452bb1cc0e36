package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

// ErrMalformed means that bytes or a document break the format's rules.
var ErrMalformed = errors.New("malformed consensus")

func malformed(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
}

// reader consumes an encoding. After its first failure it returns zeros.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) fail(format string, args ...any) {
	if r.err == nil {
		r.err = malformed(format, args...)
	}
	r.rest = nil
}

func (r *reader) take(n int) []byte {
	if n > len(r.rest) {
		r.fail("cut short")
		return make([]byte, n)
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) byte() byte { return r.take(1)[0] }

func (r *reader) number(limit uint32) uint32 {
	value, size := binary.Uvarint(r.rest)
	if size <= 0 || value > uint64(limit) {
		r.fail("a number is missing or over %d", limit)
		return 0
	}
	r.rest = r.rest[size:]
	return uint32(value)
}

func (r *reader) preamble(newest byte) Header {
	if version := r.byte(); version < formatVersion || version > newest {
		r.fail("format version %d, but this program reads up to version %d", version, newest)
	}
	return Header{
		Epoch:  binary.BigEndian.Uint64(r.take(8)),
		Start:  time.UnixMilli(int64(binary.BigEndian.Uint64(r.take(8)))).UTC(),
		Length: time.Duration(binary.BigEndian.Uint32(r.take(4))) * time.Millisecond,
		Parent: Hash(r.take(len(Hash{}))),
	}
}
