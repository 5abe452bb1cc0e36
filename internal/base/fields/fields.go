// Package fields is how a format takes additions: as a list of tagged values, of which
// a reader uses those that it knows and passes over the rest.
package fields

import (
	"encoding/binary"
	"iter"
)

// List is the encoding of some fields. Each is a tag byte, a length as a varint, and a value.
// It is a string so that a struct which holds one can be compared, and encoded again unchanged.
type List string

// With returns the list with one more field at its end.
func (l List) With(tag uint8, value string) List {
	return List(append(binary.AppendUvarint(append([]byte(l), tag), uint64(len(value))), value...))
}

// All yields each tag with its value. It stops at a field that is cut short.
func (l List) All() iter.Seq2[uint8, string] {
	return func(yield func(uint8, string) bool) {
		for rest := []byte(l); len(rest) > 0; {
			length, size := binary.Uvarint(rest[1:])
			if size <= 0 || length > uint64(len(rest)-1-size) {
				return
			}
			end := 1 + size + int(length)
			if !yield(rest[0], string(rest[1+size:end])) {
				return
			}
			rest = rest[end:]
		}
	}
}
