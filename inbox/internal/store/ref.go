package store

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// shortDigits is how many digits of an ID a ref needs.
const shortDigits = 8

// Place is where a message stands in the order in which its shard saved them. Places only grow, with gaps,
// and stay below 2^53. A restore can give one to another message, so only a Ref names a message.
type Place uint64

// Ref names a message by its place, or a reply by its number, for as long as that has the same ID.
// Its text form is NUMBER-ID, with at least the first eight digits of the ID.
type Ref struct {
	Number uint64 // a message's Place, or a reply's number
	id     MessageID
	digits uint8 // of id that count
}

// NewRef returns the ref of what has a number and an ID.
func NewRef(number uint64, id MessageID) Ref { return Ref{number, id, uint8(2 * len(id))} }

// ParseRef reads a ref's text form, in either case.
func ParseRef(text string) (Ref, error) {
	var r Ref
	number, digits, _ := strings.Cut(strings.TrimSpace(text), "-")
	n, err := strconv.ParseUint(number, 10, 53)
	if rest := 2*len(r.id) - len(digits); err == nil && n > 0 && rest >= 0 && len(digits) >= shortDigits {
		if _, err = hex.Decode(r.id[:], []byte(digits+strings.Repeat("0", rest))); err == nil {
			return Ref{n, r.id, uint8(len(digits))}, nil
		}
	}
	return Ref{}, fmt.Errorf("%w: %.60q is not a ref: want a number, a hyphen and at least %d digits of the id", ErrInvalid, text, shortDigits)
}

// Place returns the place that a message's ref names.
func (r Ref) Place() Place { return Place(r.Number) }

// HasID is false for a bare number, which names nothing by itself.
func (r Ref) HasID() bool { return r.digits > 0 }

// check refuses a bare number.
func (r Ref) check() error {
	if !r.HasID() {
		return fmt.Errorf("%w: %d is not a ref: a place names no message without its id", ErrInvalid, r.Number)
	}
	return nil
}

// Names reports whether it is the ref of what now has its number, given the ID of that.
func (r Ref) Names(id MessageID) bool { return r.HasID() && NewRef(r.Number, id).cut(r.digits) == r }

// Short returns the same ref with as few digits as it needs.
func (r Ref) Short() Ref { return r.cut(min(r.digits, shortDigits)) }

func (r Ref) cut(digits uint8) Ref {
	clear(r.id[(digits+1)/2:])
	if r.digits = digits; digits%2 == 1 {
		r.id[digits/2] &= 0xf0
	}
	return r
}

func (r Ref) String() string {
	text, _ := r.AppendText(nil)
	return string(text)
}

// AppendText implements encoding.TextAppender.
func (r Ref) AppendText(text []byte) ([]byte, error) {
	if text = strconv.AppendUint(text, r.Number, 10); !r.HasID() {
		return text, nil
	}
	return hex.AppendEncode(append(text, '-'), r.id[:])[:len(text)+1+int(r.digits)], nil
}

// MarshalText implements encoding.TextMarshaler.
func (r Ref) MarshalText() ([]byte, error) { return r.AppendText(nil) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Ref) UnmarshalText(text []byte) (err error) {
	*r, err = ParseRef(string(text))
	return err
}
