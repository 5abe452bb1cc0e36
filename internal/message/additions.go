package message

import (
	"encoding/binary"
	"fmt"
)

// Additions are the optional fields of a frame, each a tag, a length and a value.
type Additions []byte

// With appends a field, unless its value is empty.
func (a Additions) With(tag byte, value []byte) Additions {
	if len(value) == 0 {
		return a
	}
	return append(binary.BigEndian.AppendUint16(append(a, tag), uint16(len(value))), value...)
}

// Get returns the value of a field, or nil.
func (a Additions) Get(tag byte) []byte {
	for len(a) > 0 {
		found, value, rest, ok := a.next()
		if !ok || found == tag {
			return value
		}
		a = rest
	}
	return nil
}

func (a Additions) next() (tag byte, value []byte, rest Additions, ok bool) {
	if len(a) < 3 {
		return 0, nil, nil, false
	}
	end := 3 + int(binary.BigEndian.Uint16(a[1:]))
	if end > len(a) {
		return 0, nil, nil, false
	}
	return a[0], a[3:end], a[end:], true
}

// DecodeWithAdditions is Decode, for a frame whose fixed fields only additions follow.
func DecodeWithAdditions[Fields any](body []byte) (Fields, Additions, error) {
	fixed, tail, err := Decode[Fields](body)
	for rest, ok := Additions(tail), true; len(rest) > 0; {
		if _, _, rest, ok = rest.next(); !ok {
			return fixed, nil, fmt.Errorf("%w: an addition to %T is cut short", ErrProtocol, fixed)
		}
	}
	return fixed, tail, err
}
