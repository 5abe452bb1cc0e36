package message

import "lanternpost/internal/base/fields"

// Additions are the optional fields of a frame or a prekey, as a fields.List.
type Additions []byte

// With appends a field, unless its value is empty.
func (a Additions) With(tag byte, value []byte) Additions {
	if len(value) == 0 {
		return a
	}
	return Additions(fields.List(a).With(tag, string(value)))
}

// Get returns the value of a field, or nil.
func (a Additions) Get(tag byte) []byte {
	for found, value := range fields.List(a).All() {
		if found == tag {
			return []byte(value)
		}
	}
	return nil
}

// DecodeWithAdditions is Decode, for a frame whose fixed fields only additions follow.
func DecodeWithAdditions[Fields any](body []byte) (Fields, Additions, error) {
	return Decode[Fields](body)
}
