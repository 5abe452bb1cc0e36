package message

import (
	"context"
	"math"
	"slices"
)

// Name is that of a text or a file, as its source gives it to the inbox.
type Name struct {
	Kind ItemKind
	ID   [16]byte
}

// namesPerList keeps a request within what every release can read.
const namesPerList = 200

// TextName returns the Name of a text that SendNamed is given.
func TextName(name Salt) Name { return Name{ItemMessage, name} }

// FileName returns the Name of an Attachment with a resume key and an identity, which may be empty.
func (s Secret) FileName(resumeKey, identity string) Name {
	if identity != "" {
		return Name{ItemFile, s.identityName(identity)}
	}
	return Name{ItemFile, s.attachmentID(resumeKey)}
}

func (s Secret) identityName(identity string) Salt {
	return s.name("lanternpost file name 1", nil, identity)
}

// PrintsOf asks which prints some texts and files have once they are saved, whether or not they are. A file's has only its first half.
// It returns none if the inbox is too old to say. A loss that it meets stays untold.
func (s *Stream) PrintsOf(ctx context.Context, names []Name) (prints []Print, _ error) {
	for part := range slices.Chunk(names, namesPerList) {
		call := &listCall{ListRequest: ListRequest{AfterMessage: math.MaxUint64, AfterFile: math.MaxUint64}, names: part}
		if err := s.list(ctx, call); err != nil || len(call.prints) != len(part) {
			return nil, err
		}
		prints = append(prints, call.prints...)
	}
	return prints, nil
}

// withEach adds a field that has some values of a fixed size.
func withEach[T any](a Additions, tag byte, values []T) Additions {
	var raw []byte
	for _, value := range values {
		raw = Encode(raw, value)
	}
	return a.With(tag, raw)
}

func decodeEach[T any](raw []byte) (values []T, err error) {
	for len(raw) > 0 && err == nil {
		var value T
		value, raw, err = Decode[T](raw)
		values = append(values, value)
	}
	return values, err
}

// AskedNames returns those for whose prints a KindList asks, in place of any entries.
func (a Additions) AskedNames() ([]Name, error) { return decodeEach[Name](a.Get(tagPrintsOf)) }

// WithPrintsOf adds their prints to a KindListed.
func (a Additions) WithPrintsOf(prints []Print) Additions { return withEach(a, tagPrintsOf, prints) }

// Known is what a ledger has under a name.
type Known struct {
	Number uint64 // or zero, if it has nothing
	Held   bool   // no loss has taken it since it was last saved
}

// Find looks up what PrintsOf has returned for some names.
func (l Ledger) Find(names []Name, prints []Print) ([]Known, error) {
	had, err := l.read(ItemMessage, ItemFile)
	byName := map[thingKey]Known{}
	for _, t := range had.all {
		key := thingKey{t.Kind, t.Print}
		if t.Kind == ItemFile {
			clear(key.Print[len(key.Print)/2:])
		}
		if t.news != 0 && t.news != recordVoid {
			byName[key] = Known{t.Number, t.counts() && t.news != recordWithheld}
		}
	}
	found := make([]Known, len(names))
	for i, fingerprint := range prints {
		found[i] = byName[thingKey{names[i].Kind, fingerprint}]
	}
	return found, err
}
