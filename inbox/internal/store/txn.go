package store

import (
	"cmp"
	"context"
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
	before  header
	ctx     context.Context
	tx      kv.Tx
	limits  Limits
	now     time.Time
	room    int64 // bytes that the disk can still take
	streams map[message.StreamID]*stream
	topics  []string
	scratch []byte
	jumped  bool
	deleted bool
	short   bool
	err     error
}

// stream is a record that the transaction writes back if it has changed.
type stream struct {
	streamRecord
	before streamRecord
	id     message.StreamID
}

func (s *stream) exists() bool { return s.Expiry != 0 }

func begin(ctx context.Context, tx kv.Tx, limits Limits, now time.Time, free int64) *txn {
	t := &txn{ctx: ctx, tx: tx, limits: limits, now: now, room: free - limits.Reserve, streams: map[message.StreamID]*stream{}}
	t.before, _ = load[header](t, in(tableHeader))
	if version := t.before.Version; version > formatVersion {
		t.err = fmt.Errorf("the store has format %d, and this program knows only format %d", version, formatVersion)
	}
	t.header = t.before
	t.Version = formatVersion
	return t
}

func (t *txn) finish() error {
	for id, s := range t.streams {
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

// decode splits a value into its record and the rest. An absent value is the zero record.
func decode[Record any](value []byte) (record Record, rest []byte, err error) {
	if value == nil {
		return record, nil, nil
	}
	if record, rest, err = message.Decode[Record](value); err != nil {
		err = errDamaged
	}
	return record, rest, err
}

func load[Record any](t *txn, k key) (Record, []byte) {
	value, err := t.tx.Get(t.ctx, k)
	t.note(err)
	record, rest, err := decode[Record](value)
	t.note(err)
	return record, rest
}

func (t *txn) put(k key, record any, rest []byte) {
	t.scratch = append(message.Encode(t.scratch[:0], record), rest...)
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
		s = &stream{record, record, id}
		t.streams[id] = s
	}
	return s
}

// fits reports why a stream may not grow by size, or 0.
func (t *txn) fits(s *stream, size int64) message.Code {
	switch {
	case size > t.limits.Quota-s.Bytes:
		return message.ErrQuota
	case !t.hasRoom(size) || size > t.limits.Capacity-t.Bytes:
		return message.ErrFull
	}
	return 0
}

func (t *txn) hasRoom(size int64) bool {
	t.short = t.short || size > t.room
	return size <= t.room
}

// charge counts size against the limits, or gives it back if negative.
func (t *txn) charge(s *stream, size int64) {
	s.Bytes += size
	t.Bytes += size
	t.room -= max(size, 0)
	t.deleted = t.deleted || size < 0
}

// publish adds an entry to the log. A process's first cursor jumps ahead to the
// clock, so a store restored from a backup never issues a cursor twice, and can
// tell a reader whose cursor it has lost.
func (t *txn) publish(s *stream, entry entryRecord, rest []byte) {
	if next := Cursor(t.now.UnixMicro()); !t.jumped && next > t.Head {
		t.put(in(tableGap).cursor(next), uint64(t.Head), nil)
		t.Head = next - 1
	}
	t.jumped = true
	t.Head++
	s.Entries++
	entry.Stream, entry.Time = s.id, t.now.UnixMilli()
	t.put(in(tableLog).cursor(t.Head), &entry, rest)
	t.tx.Put(in(tableIndex).id(s.id).cursor(t.Head), nil)
}
