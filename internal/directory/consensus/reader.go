package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

// ErrMalformed means that bytes or a document break the format's rules.
var ErrMalformed = errors.New("malformed consensus")

// ErrVersion means that a release which cannot work with this one wrote a consensus, or the update that held it.
var ErrVersion = errors.New("the network runs another version of the protocol; upgrade the older program")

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

// bytes reads what appendBytes wrote.
func (r *reader) bytes(limit uint32) []byte { return r.take(int(r.number(limit))) }

// end returns the first failure, and counts what is left over as one.
func (r *reader) end() error {
	if len(r.rest) > 0 {
		r.fail("trailing bytes")
	}
	return r.err
}

func (r *reader) version(newest byte) byte {
	version := r.byte()
	switch {
	case version == 0:
		r.fail("no version")
	case version > newest:
		r.rest, r.err = nil, fmt.Errorf("%w (format version %d, and this program reads up to %d)", ErrVersion, version, newest)
	}
	return version
}

func (r *reader) preamble() Header {
	return Header{
		Epoch:  binary.BigEndian.Uint64(r.take(8)),
		Start:  time.UnixMilli(int64(binary.BigEndian.Uint64(r.take(8)))).UTC(),
		Length: time.Duration(binary.BigEndian.Uint32(r.take(4))) * time.Millisecond,
		Parent: Hash(r.take(len(Hash{}))),
	}
}
