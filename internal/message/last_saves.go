package message

import (
	"errors"
	"fmt"
)

// LastSaves are the marks with which a stream had saved its last message and its last file, by some later mark.
// A store that lacks the later one but knows these has lost no message and no file of it. Counts
// could not show that, since another copy of the store may hold other messages under the same numbers.
type LastSaves struct{ Message, File Mark }

// AllAt returns what may always stand for a mark's LastSaves, where they are not known.
func AllAt(mark Mark) LastSaves { return LastSaves{mark, mark} }

// Latest joins two reports on one mark. They differ if its transaction went on to save more.
func (s LastSaves) Latest(other LastSaves) LastSaves {
	if other.Message.Count > s.Message.Count {
		s.Message = other.Message
	}
	if other.File.Count > s.File.Count {
		s.File = other.File
	}
	return s
}

// SaveSets holds the LastSaves of all of a source's marks.
type SaveSets struct{ Messages, Files MarkSet }

// Intact says which of the SaveSets a store knows. An inbox that does not answer has said no.
type Intact struct{ Messages, Files bool }

// WithLastSaves adds those of the mark that a frame is about.
func (a Additions) WithLastSaves(saves LastSaves) Additions {
	return a.With(tagLastSaves, Encode(nil, saves))
}

// LastSaves reads what WithLastSaves has added, and reports whether that is there.
func (a Additions) LastSaves() (LastSaves, bool) {
	saves, _, err := Decode[LastSaves](a.Get(tagLastSaves))
	return saves, err == nil
}

func (a Additions) withSaveSets(sets *SaveSets) Additions {
	if sets == nil {
		return a
	}
	return a.With(tagSaveSets, append(appendCounted(nil, sets.Messages), sets.Files...))
}

func (a Additions) saveSets() (*SaveSets, error) {
	value := a.Get(tagSaveSets)
	if value == nil {
		return nil, nil
	}
	messages, rest, err := cutCounted(value)
	files, filesErr := ParseMarks(rest)
	return &SaveSets{messages, files}, errors.Join(err, filesErr)
}

// appendCounted appends a set after its count, and cutCounted reads that.
func appendCounted(to []byte, set MarkSet) []byte { return append(append(to, byte(set.Len())), set...) }

func cutCounted(value []byte) (_ MarkSet, rest []byte, _ error) {
	if len(value) == 0 || len(value) < 1+int(value[0])*MarkSize {
		return "", nil, fmt.Errorf("%w: a set of marks is cut short", ErrProtocol)
	}
	end := 1 + int(value[0])*MarkSize
	set, err := ParseMarks(value[1:end])
	return set, value[end:], err
}
