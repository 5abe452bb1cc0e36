package inbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

var errLongBatch = fmt.Errorf("%w: a request has at most %d replies or refs", ErrTooLarge, MaxPage)

// strictly takes what encoding/json does, but for members that are unknown or repeated, and for strings
// that are not Unicode. Those would decode to U+FFFD, so different keys would become one.
var strictly = jsonv2.JoinOptions(
	jsonv2.RejectUnknownMembers(true), jsonv2.MatchCaseInsensitiveNames(true), jsonv1.MatchCaseSensitiveDelimiter(true),
	jsonv1.FormatBytesWithLegacySemantics(true), jsonv1.ParseBytesWithLooseRFC4648(true),
)

// asEver reads and writes what encoding/json does.
var asEver = jsonv1.DefaultOptionsV1()

// upToPage is an array that is refused as soon as it passes MaxPage items.
type upToPage[Item any] []Item

func (p *upToPage[Item]) UnmarshalJSONFrom(from *jsontext.Decoder) error {
	if from.PeekKind() != '[' {
		return jsonv2.UnmarshalDecode(from, (*[]Item)(p))
	}
	_, err := from.ReadToken()
	for err == nil && from.PeekKind() != ']' {
		if len(*p) == MaxPage {
			return errLongBatch
		}
		*p = append(*p, *new(Item))
		err = jsonv2.UnmarshalDecode(from, &(*p)[len(*p)-1])
	}
	if err == nil {
		_, err = from.ReadToken()
	}
	return err
}

// parseBatch reads the JSON of many replies.
func parseBatch(body []byte) ([]Outgoing, error) {
	var replies upToPage[Outgoing]
	if !utf8.Valid(body) {
		return nil, errNotUTF8
	} else if err := decodeStrictly(body, &replies, "a JSON array of replies"); err != nil {
		return nil, err
	}
	return replies, nil
}

// decodeStrictly reads a request's JSON, which wanted describes.
func decodeStrictly(body []byte, into any, wanted string) error {
	err := jsonv2.Unmarshal(body, into, strictly)
	if own, ok := errors.AsType[*jsonv2.SemanticError](err); ok && (errors.Is(err, errLongBatch) || errors.Is(err, errBadRequest)) {
		return own.Err
	} else if err != nil {
		return fmt.Errorf("%w: want %s: %w", errBadRequest, wanted, err)
	}
	return nil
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
