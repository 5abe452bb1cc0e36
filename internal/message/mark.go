package message

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
)

const (
	// MarkSize is that of a Mark's bytes.
	MarkSize = 16
	// MaxMarks is the most marks that a frame may show in one set.
	MaxMarks = 32
)

// Mark is a value that an inbox stores with each change to a stream that its source relies on. It is partly
// random, so a store that knows a mark holds all that the stream had by then. Every store knows the zero Mark.
type Mark struct {
	Count  uint64 // how many marks the stream has had, with this one
	Random [8]byte
}

// OldMark stands for the past of a state from before there were marks. A store knows it if it holds
// that state's last message, file and reply.
var OldMark = Mark{Random: [8]byte{7: 1}}

// Next draws the mark that follows m.
func (m Mark) Next() Mark {
	m.Count++
	rand.Read(m.Random[:])
	return m
}

// AppendTo appends the mark's bytes.
func (m Mark) AppendTo(raw []byte) []byte {
	return append(binary.BigEndian.AppendUint64(raw, m.Count), m.Random[:]...)
}

func (m Mark) text() string { return string(m.AppendTo(make([]byte, 0, MarkSize))) }

// MarkSet is a set of marks, as their bytes in order. It never lists the zero Mark, so equal sets are equal strings.
type MarkSet string

// SetOf returns the set of some marks.
func SetOf(marks ...Mark) MarkSet {
	if len(marks) == 1 && marks[0] != (Mark{}) { // as with every message
		return MarkSet(marks[0].text())
	}
	texts := make([]string, 0, len(marks))
	for _, mark := range marks {
		if mark != (Mark{}) {
			texts = append(texts, mark.text())
		}
	}
	slices.Sort(texts)
	var set MarkSet
	for _, text := range slices.Compact(texts) {
		set += MarkSet(text)
	}
	return set
}

// ParseMarks reads up to MaxMarks marks, in any order.
func ParseMarks(data []byte) (MarkSet, error) {
	if len(data)%MarkSize != 0 || len(data) > MaxMarks*MarkSize {
		return "", fmt.Errorf("%w: a set of marks has %d bytes", ErrProtocol, len(data))
	}
	return SetOf(slices.Collect(MarkSet(data).All())...), nil
}

// Len returns how many marks it lists.
func (s MarkSet) Len() int { return len(s) / MarkSize }

// At returns the mark that has i before it.
func (s MarkSet) At(i int) Mark {
	raw := []byte(s[i*MarkSize:][:MarkSize])
	return Mark{binary.BigEndian.Uint64(raw), [8]byte(raw[8:])}
}

// All yields the marks, with the lowest count first.
func (s MarkSet) All() iter.Seq[Mark] {
	return func(yield func(Mark) bool) {
		for i := range s.Len() {
			if !yield(s.At(i)) {
				return
			}
		}
	}
}

// Has reports whether it lists a mark.
func (s MarkSet) Has(mark Mark) bool {
	for own := range s.All() {
		if own == mark {
			return true
		}
	}
	return false
}

// With returns the union.
func (s MarkSet) With(other MarkSet) MarkSet {
	if s == "" || s == other {
		return other
	} else if other == "" {
		return s
	}
	return SetOf(slices.Collect((s + other).All())...)
}

// Without returns the marks that other does not list.
func (s MarkSet) Without(other MarkSet) MarkSet {
	if s == other || s == "" {
		return ""
	} else if other == "" || s.Len() == 1 && other.Len() == 1 {
		return s
	}
	return SetOf(slices.DeleteFunc(slices.Collect(s.All()), other.Has)...)
}

// Replace is the one rule by which a set changes, at both ends. A transaction has checked that the stream
// has some marks, and its newest then stands for those, and for no others.
func (s MarkSet) Replace(checked MarkSet, newest Mark) MarkSet {
	return s.Without(checked).With(SetOf(newest))
}
