package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

var errDamaged = errors.New("the store holds a damaged record")

// txn is one group commit. The first failure of the database sticks and undoes
// the whole group, so the rules need not check for it at each step.
type txn struct {
	header
	before header
	ctx    context.Context
	tx     kv.Tx
	limits Limits
	// The clocks may disagree. What is saved is dated by the later, and what is
	// deleted or refused for its age is judged by the earlier.
	now, earliest time.Time
	room          int64 // bytes that the disk can still take
	streams       map[message.StreamID]*stream
	topics        []string
	scratch       []byte
	deleted       bool
	short         bool
	err           error
}

// stream is a record that the transaction writes back if it has changed.
type stream struct {
	streamRecord
	before streamRecord
	id     message.StreamID
	redate bool // its newest entry was deleted
}

func (s *stream) exists() bool { return s.Expiry != 0 }

func begin(ctx context.Context, tx kv.Tx, limits Limits, free int64) *txn {
	t := &txn{ctx: ctx, tx: tx, limits: limits, room: free - limits.Reserve, streams: map[message.StreamID]*stream{}}
	value, err := tx.Get(ctx, in(tableHeader))
	t.note(err)
	t.before = decodeGrown[header](value)
	t.header = t.before
	if t.Version > formatVersion {
		t.note(fmt.Errorf("the store has format %d, and this program knows only format %d", t.Version, formatVersion))
	}
	t.Upgrading = t.Upgrading || t.Version == 1
	t.Version = formatVersion
	return t
}

func (t *txn) finish() error {
	for id, s := range t.streams {
		if s.redate {
			s.Active = t.newestTime(s)
		}
		if !s.exists() && s.before.Expiry != 0 {
			t.tx.Delete(in(tableStream).id(id))
		} else if s.streamRecord != s.before {
			t.put(in(tableStream).id(id), &s.streamRecord, nil)
		}
	}
	if t.header != t.before {
		t.put(in(tableHeader), &t.header, nil)
	}
	if t.Head != t.before.Head {
		t.topics = append(t.topics, topicLog)
	}
	for _, topic := range t.topics {
		t.tx.Announce(topic)
	}
	return t.err
}

func (t *txn) note(err error) { t.err = cmp.Or(t.err, err) }

// decode splits a value into its record and what follows. An absent value is the zero record.
func decode[Record any](value []byte) (record Record, tail []byte, err error) {
	if value == nil {
		return record, nil, nil
	}
	if record, tail, err = message.Decode[Record](value); err != nil {
		err = errDamaged
	}
	return record, tail, err
}

// decodeGrown reads a record that may have been written before its last fields were added.
func decodeGrown[Record any](value []byte) (record Record) {
	padded := make([]byte, binary.Size(record))
	copy(padded, value)
	record, _, _ = message.Decode[Record](padded)
	return record
}

func load[Record any](t *txn, k key) (Record, []byte) {
	value, err := t.tx.Get(t.ctx, k)
	t.note(err)
	record, tail, err := decode[Record](value)
	t.note(err)
	return record, tail
}

func (t *txn) put(k key, record any, tail []byte) {
	t.scratch = append(message.Encode(t.scratch[:0], record), tail...)
	t.tx.Put(k, t.scratch)
}

func (t *txn) scan(from, to key, limit int) []kv.Pair {
	pairs, err := t.tx.Scan(t.ctx, from, to, limit)
	t.note(err)
	return pairs
}

func (t *txn) stream(id message.StreamID) *stream {
	s := t.streams[id]
	if s == nil {
		record, _ := load[streamRecord](t, in(tableStream).id(id))
		s = &stream{streamRecord: record, before: record, id: id}
		t.streams[id] = s
	}
	return s
}
