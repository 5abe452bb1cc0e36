package inbox

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

var errLongBatch = fmt.Errorf("%w: a request has at most %d replies or refs", ErrTooLarge, MaxPage)

// parseBatch reads the JSON of many replies.
func parseBatch(body []byte) ([]Outgoing, error) {
	var items []struct {
		Outgoing
		File *struct {
			StoredFile
			Cursor json.RawMessage `json:"cursor"`
		} `json:"file"`
	}
	if !isUnicode(body) {
		return nil, errNotUTF8
	} else if err := decodeStrictly(body, &items, "a JSON array of replies"); err != nil {
		return nil, err
	}
	replies := make([]Outgoing, len(items))
	for i, item := range items {
		if replies[i] = item.Outgoing; item.File == nil {
			continue
		} else if item.File.Cursor != nil {
			return nil, errBareCursor
		}
		replies[i].File = &item.File.StoredFile
	}
	return replies, nil
}

// decodeStrictly reads a request's JSON, which wanted describes.
func decodeStrictly(body []byte, into any, wanted string) (err error) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err = checkJSON(body); errors.Is(err, errLongBatch) {
		return err
	} else if err == nil {
		err = decoder.Decode(into)
	}
	if err == nil || errors.Is(err, errBadRequest) {
		return err
	}
	return fmt.Errorf("%w: want %s: %w", errBadRequest, wanted, err)
}

// checkJSON refuses what decoding would take in silence, or at too great a cost.
func checkJSON(body []byte) error {
	const deepest = 3 // the array, a reply, and its file or its body
	decoder := json.NewDecoder(bytes.NewReader(body))
	if err := checkValue(decoder, deepest); err != nil {
		return err
	} else if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("something follows it")
	}
	return nil
}

// checkValue reads one value that nests to a given depth, with no member twice and no array over a page.
func checkValue(decoder *json.Decoder, depth int) error {
	const mostMembers = 8
	token, err := decoder.Token()
	opening, nested := token.(json.Delim)
	if !nested {
		return err
	} else if depth == 0 {
		return errors.New("it is nested too deeply")
	}
	var names []string
	for count := 1; decoder.More(); count++ {
		if count > MaxPage {
			return errLongBatch
		} else if opening == '{' {
			token, err := decoder.Token()
			name, _ := token.(string)
			if err != nil {
				return err
			} else if count > mostMembers || slices.ContainsFunc(names, func(earlier string) bool { return strings.EqualFold(earlier, name) }) {
				return fmt.Errorf("the member %.40q is unknown or repeated", name)
			}
			names = append(names, name)
		}
		if err := checkValue(decoder, depth-1); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}

// isUnicode reports whether the strings in some JSON decode exactly. The decoder turns bad UTF-8, and an
// escape of half a surrogate pair, into U+FFFD. So different keys would become one.
func isUnicode(json []byte) bool {
	const escapeSize = len(`\u0000`)
	escaped := func(text []byte) rune {
		if len(text) < escapeSize || !bytes.HasPrefix(text, []byte(`\u`)) {
			return 0
		}
		code, _ := strconv.ParseUint(string(text[2:escapeSize]), 16, 16) // the decoder refuses what is no number
		return rune(code)
	}
	for i := 0; i < len(json); i++ {
		if json[i] != '\\' {
			continue
		}
		if first := escaped(json[i:]); utf16.IsSurrogate(first) {
			if i += escapeSize; utf16.DecodeRune(first, escaped(json[i:])) == unicode.ReplacementChar {
				return false
			}
		}
		i++ // which may be another backslash
	}
	return utf8.Valid(json)
}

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
