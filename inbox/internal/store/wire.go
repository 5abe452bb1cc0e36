package store

import (
	"context"
	"encoding/binary"
	"errors"
	"reflect"
	"slices"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// A request is its call's number and arguments. An answer is an error, and if that is nil the results.

func writeRequest(out *codec, c call) {
	*out = codec{data: append(out.data[:0], uint8(slices.Index(callTypes, reflect.TypeOf(c).Elem())))}
	c.request(out)
}

// readRequest returns nil for one that it does not understand. The call shares the request's bytes.
func readRequest(request []byte) call {
	if len(request) == 0 || int(request[0]) >= len(callTypes) {
		return nil
	}
	c, in := reflect.New(callTypes[request[0]]).Interface().(call), codec{data: request[1:], reading: true}
	if c.request(&in); in.damaged {
		return nil
	}
	return c
}

func writeAnswer(out *codec, c call, err error) {
	*out = codec{data: out.data[:0]}
	if out.failure(&err); err == nil {
		c.answer(out)
	}
}

func readAnswer(answer []byte, c call) (err error) {
	in := codec{data: answer, reading: true}
	if in.failure(&err); err == nil {
		c.answer(&in)
	}
	if in.damaged {
		return errUnknownCall
	}
	return err
}

// ended reports whether the other machine has sent no more, since it is too old to know the next addition.
func (c *codec) ended() bool { return c.reading && len(c.data) == 0 }

// count handles the length of something whose items take at least a byte each.
func (c *codec) count(length int) int {
	if !c.reading {
		c.data = binary.AppendUvarint(c.data, uint64(length))
		return length
	}
	count, size := binary.Uvarint(c.data)
	if size <= 0 || count > uint64(len(c.data)-size) {
		c.damaged = true
		return 0
	}
	c.data = c.data[size:]
	return int(count)
}

func (c *codec) bytes(field *[]byte) { c.slice(field, c.count(len(*field))) }

func characters[S ~string](field *S, c *codec) {
	if size := c.count(len(*field)); c.reading {
		*field, c.data = S(c.data[:size]), c.data[size:]
	} else {
		c.data = append(c.data, *field...)
	}
}

// many is list, for any number of items.
func many[Item any](c *codec, items *[]Item, fields func(*Item, *codec)) {
	count := c.count(len(*items))
	if c.reading {
		*items = slices.Grow([]Item(nil), min(count, MaxPage))
	}
	for i := 0; i < count && !c.damaged; i++ {
		if c.reading {
			*items = append(*items, *new(Item))
		}
		fields(&(*items)[i], c)
	}
}

func optional[T any](c *codec, field **T, fields func(*T, *codec)) {
	present := *field != nil
	if c.flags(&present); present && c.reading {
		*field = new(T)
	}
	if present {
		fields(*field, c)
	}
}

func (c *codec) moment(field *time.Time) {
	milliseconds := field.UnixMilli()
	if numbers(c, &milliseconds); c.reading {
		*field = time.UnixMilli(milliseconds).UTC()
	}
}

func (c *codec) standing(mark *message.Mark, tally *message.Tally) {
	numbers(c, &mark.Count, &tally.LastMessage, &tally.Messages, &tally.Files)
	c.array(mark.Random[:])
}

// knownErrors keep their identity between machines, as does a message.Code. New ones go at the end.
var knownErrors = []error{
	ErrNotFound, ErrConflict, ErrClosed, ErrInvalid, ErrKeyExpired, errDamaged, errTooManyConsumers, errTooManyRuns,
	kv.ErrFull, kv.ErrUnavailable, kv.ErrDamaged, context.DeadlineExceeded, ErrLargePage, kv.ErrNoSoundReplica, ErrOutdated, ErrHeld,
	kv.ErrReadFailed,
}

// leadersError is another machine's.
type leadersError struct {
	text   string
	causes []error
}

func (e *leadersError) Error() string   { return e.text }
func (e *leadersError) Unwrap() []error { return e.causes }

func (c *codec) failure(field *error) {
	failed := *field != nil
	if c.flags(&failed); !failed {
		return
	}
	var read leadersError
	var known uint64
	code, _ := errors.AsType[message.Code](*field)
	if !c.reading {
		read.text = (*field).Error()
		for i, cause := range knownErrors {
			if errors.Is(*field, cause) {
				known |= 1 << i
			}
		}
	}
	c.byte((*uint8)(&code))
	numbers(c, &known)
	if characters(&read.text, c); !c.reading {
		return
	}
	for i, cause := range knownErrors {
		if known>>i&1 != 0 {
			read.causes = append(read.causes, cause)
		}
	}
	if code != 0 {
		read.causes = append(read.causes, code)
	}
	*field = &read
}
