package message

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// Replacement is the body of a KindMark. A transaction has found that the stream has the
// marks in Checked, so the source's set becomes set.Replace(Checked, Newest).
type Replacement struct {
	Newest  Mark
	Checked MarkSet // at most MaxMarks, and never Newest
}

// Frame returns the KindMark.
func (r Replacement) Frame() Frame {
	return Frame{Kind: KindMark, Fields: r.Newest, Payload: []byte(r.Checked)}
}

// ParseReplacement reads the body of a KindMark.
func ParseReplacement(body []byte) (Replacement, error) {
	newest, rest, err := Decode[Mark](body)
	if err != nil {
		return Replacement{}, err
	}
	checked, err := ParseMarks(rest)
	return Replacement{newest, checked}, err
}

// KeyFrame returns the KindKey that gives the next message a name.
func KeyFrame(name [16]byte) Frame { return Frame{Kind: KindKey, Fields: name} }

// WithShown adds the marks that a hello or a progress shows.
func (a Additions) WithShown(marks MarkSet, reader Reader) Additions {
	return a.With(tagShown, append(Encode(nil, reader), marks...))
}

// Shown reads what WithShown has added. Without that, all is zero.
func (a Additions) Shown() (_ MarkSet, reader Reader, _ error) {
	value := a.Get(tagShown)
	if value == nil {
		return "", reader, nil
	}
	reader, rest, err := Decode[Reader](value)
	if err != nil {
		return "", reader, err
	}
	marks, err := ParseMarks(rest)
	return marks, reader, err
}

// WithRecent adds a hello's answer to ErrRecall.
func (a Additions) WithRecent(recent Recent) Additions {
	return a.With(tagRecent, Encode(appendCounted(nil, recent.Base), recent.Items))
}

// Recent reads what WithRecent has added, or returns nil.
func (a Additions) Recent() (*Recent, error) {
	value := a.Get(tagRecent)
	if value == nil {
		return nil, nil
	}
	itemSize := binary.Size(Item{})
	base, items, err := cutCounted(value)
	if err != nil {
		return nil, err
	} else if size := len(items); size%itemSize != 0 || size > MaxRecent*itemSize {
		return nil, fmt.Errorf("%w: a recent list has %d bytes", ErrProtocol, size)
	}
	recent := &Recent{Base: base}
	for entry := range slices.Chunk(items, itemSize) {
		item, _, _ := Decode[Item](entry) // there are enough bytes
		recent.Items = append(recent.Items, item)
	}
	return recent, nil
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

// WithRemains adds ErrLost's answer to a Recent.
func (a Additions) WithRemains(r Remains) Additions {
	return a.With(tagRemains, Encode(Encode(nil, r.Extent), r.Has)).With(tagTally, Encode(nil, r.Tally))
}

// Remains reads what WithRemains has added, or returns nil. items is how many the hello's Recent had.
func (a Additions) Remains(items int) (*Remains, error) {
	value := a.Get(tagRemains)
	if value == nil {
		return nil, nil
	}
	head, has, err := Decode[Extent](value)
	if err != nil {
		return nil, err
	} else if len(has) != items {
		return nil, fmt.Errorf("%w: an answer for %d recent items, not %d", ErrProtocol, len(has), items)
	}
	remains := &Remains{Extent: head, Tally: Tally{head.Messages, head.Messages, head.Files}}
	if tally, _, err := Decode[Tally](a.Get(tagTally)); err == nil {
		remains.Tally = tally
	}
	for _, held := range has {
		remains.Has = append(remains.Has, held != 0)
	}
	return remains, nil
}

// WithPrint adds a file's fingerprint to its finished upload's welcome, or a text's to its receipt.
func (a Additions) WithPrint(file Print) Additions { return a.With(tagPrint, file[:]) }

// Print reads what WithPrint has added. It fails if there is none.
func (a Additions) Print() (Print, error) {
	file, _, err := Decode[Print](a.Get(tagPrint))
	return file, err
}
