package store

import (
	"encoding/binary"
	"errors"
	"sync"

	"lanternpost/internal/message"
)

var errDamaged = errors.New("the store holds a damaged record")

// A record lists its fields once, to a codec that either writes or reads them.
// Numbers are big-endian, and times are Unix milliseconds.
type record interface{ fields(*codec) }

// recordOf is a pointer to the record R.
type recordOf[R any] interface {
	*R
	record
}

type codec struct {
	data    []byte
	reading bool
	damaged bool
	short   bool // numbers are varints
}

var writers = sync.Pool{New: func() any { return new(codec) }}

func encode(r record) []byte {
	c := writers.Get().(*codec)
	defer writers.Put(c)
	c.data = c.data[:0]
	r.fields(c)
	return append([]byte{}, c.data...)
}

// decode reads a value, parts of which the record then shares. An absent value is the zero record.
func decode[R any, P recordOf[R]](value []byte) (r R, _ error) {
	err := decodeInto(P(&r), value)
	return r, err
}

var readers = sync.Pool{New: func() any { return new(codec) }}

// decodeInto is decode, into a record that is zero.
func decodeInto[R any, P recordOf[R]](r P, value []byte) (err error) {
	if value == nil {
		return nil
	}
	c := readers.Get().(*codec)
	*c = codec{data: value, reading: true}
	if r.fields(c); c.damaged || len(c.data) > 0 {
		*r, err = *new(R), errDamaged
	}
	c.data = nil
	readers.Put(c)
	return err
}

// slice handles size bytes. What it reads has no spare capacity, so appending copies it.
func (c *codec) slice(field *[]byte, size int) {
	switch {
	case !c.reading:
		c.data = append(c.data, *field...)
	case size > len(c.data):
		*field, c.damaged = make([]byte, size), true
	default:
		*field, c.data = c.data[:size:size], c.data[size:]
	}
}

// rest handles a last field of any length.
func (c *codec) rest(field *[]byte) { c.slice(field, len(c.data)) }

func (c *codec) array(field []byte) {
	switch {
	case !c.reading:
		c.data = append(c.data, field...)
	case len(field) > len(c.data):
		c.damaged = true
	default:
		c.data = c.data[copy(field, c.data):]
	}
}

func (c *codec) byte(field *uint8) {
	one := [1]byte{*field}
	if c.array(one[:]); c.reading {
		*field = one[0]
	}
}

func (c *codec) flags(fields ...*bool) {
	var bits uint8
	for i, field := range fields {
		if *field {
			bits |= 1 << i
		}
	}
	if c.byte(&bits); !c.reading {
		return
	}
	for i, field := range fields {
		*field = bits>>i&1 != 0
	}
}

// spells reports whether a part follows in full. In the short form, one that is not needed does not.
func (c *codec) spells(needed bool) bool {
	if c.short {
		c.flags(&needed)
	}
	return needed || !c.short
}

func numbers[N ~uint64 | ~int64 | ~uint32 | ~int](c *codec, fields ...*N) {
	for _, field := range fields {
		switch {
		case c.short && !c.reading:
			c.data = binary.AppendUvarint(c.data, uint64(*field))
		case c.short:
			number, size := binary.Uvarint(c.data)
			*field, c.data = N(number), c.data[max(size, 0):]
			c.damaged = c.damaged || size <= 0 || size > 1 && number>>(7*size-7) == 0 || uint64(*field) != number
		case !c.reading:
			c.data = binary.BigEndian.AppendUint64(c.data, uint64(*field))
		case len(c.data) < 8:
			c.damaged = true
		default:
			*field, c.data = N(binary.BigEndian.Uint64(c.data)), c.data[8:]
		}
	}
}

func (c *codec) positions(fields ...*message.Position) {
	for _, field := range fields {
		numbers(c, &field.Number)
		c.array(field.Hash[:])
	}
}

func (c *codec) marks(fields ...*message.Mark) {
	for _, field := range fields {
		numbers(c, &field.Count)
		c.array(field.Random[:])
	}
}

// list handles up to 255 items, after their count.
func list[Item any](c *codec, items *[]Item, fields func(*Item)) {
	count := uint8(len(*items))
	if c.byte(&count); c.reading {
		*items = make([]Item, count)
	}
	for i := range *items {
		fields(&(*items)[i])
	}
}
