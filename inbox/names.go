package inbox

import (
	"encoding/json"
	"unicode/utf8"
)

// attachmentJSON keeps a name that is not UTF-8, which a JSON string cannot hold.
type attachmentJSON struct {
	Name      string `json:"name"`
	NameBytes []byte `json:"name_bytes,omitzero"`
	Size      int64  `json:"size"`
}

// MarshalJSON implements json.Marshaler. A name that is not UTF-8 is also given exactly, as name_bytes.
func (a Attachment) MarshalJSON() ([]byte, error) {
	encoded := attachmentJSON{Name: a.Name, Size: a.Size}
	if !utf8.ValidString(a.Name) {
		encoded.NameBytes = []byte(a.Name)
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON implements json.Unmarshaler.
func (a *Attachment) UnmarshalJSON(text []byte) error {
	var encoded attachmentJSON
	err := json.Unmarshal(text, &encoded)
	*a = Attachment{encoded.Name, encoded.Size}
	if encoded.NameBytes != nil {
		a.Name = string(encoded.NameBytes)
	}
	return err
}
