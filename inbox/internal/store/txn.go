package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// errAllLanes ends a transaction that has to begin again with every lane's turn.
var errAllLanes = errors.New("the transaction needs every lane")

// snapshot is what a transaction has read from the database.
//
// A round trip to a shared database is dear, so a key that has not been read counts as absent,
// and is noted. The whole group is then run again, once all such keys have been read together.
// So the rules ask for one key at a time, and yet a batch takes only as many round trips as its
// longest chain of reads that depend on each other. The rules must change nothing but the txn.
type snapshot struct {
	ctx     context.Context
	from    kv.Reader
	shared  bool
	values  map[string][]byte // only if it is shared
	damage  map[string]error  // likewise
	one     [1]key
	missing []key
}

func (s *snapshot) add(keys []key, values [][]byte) {
	for i, value := range values {
		s.values[string(keys[i])] = value
	}
}

// fetch reads the keys that are missing.
func (s *snapshot) fetch() error {
	var result outcome
	aroundDamage(s.missing, func(keys []key) error {
		values, err := s.from.Get(s.ctx, keys...)
		s.add(keys, values)
		return err
	}, func(keys []key, err error) {
		if result.note(err) && err != nil {
			if s.damage == nil {
				s.damage = map[string]error{}
			}
			s.damage[string(keys[0])] = err
		}
	})
	s.missing = nil
	return result.failure
}

func (s *snapshot) get(k key) ([]byte, error) {
	if !s.shared {
		s.one[0] = k
		values, err := s.from.Get(s.ctx, s.one[:]...)
		if err != nil {
			return nil, err
		}
		return values[0], nil
	}
	value, read := s.values[string(k)]
	if !read {
		s.missing, s.values[string(k)] = append(s.missing, k), nil
	}
	return value, s.damage[string(k)]
}

// txn is one run of a group's operations. The first failure of the database sticks and undoes
// the whole group, so the rules need not check for it at each step.
type txn struct {
	header
	laneRecord     // the sum of all lanes, with the newest head
	snapshot       *snapshot
	turn           kv.Turn
	tallies, tally int // how many rows of totals there are, and which is its own
	ordinal        ordinal
	elsewhere      *atomic.Int64 // as common.newest
	names          *names
	seals          *names
	limits         Limits
	private        bool // as in shard.isPrivate
	// The clocks may disagree. What is saved is dated by the later, and what is
	// deleted or refused for its age is judged by the earlier.
	now, earliest time.Time
	unwatched     time.Duration // see ageing.unwatched
	room          int64         // bytes that the disk can still take, beside what open spools are yet to write

	// As the transaction found them.
	headerBefore      header
	sumBefore, ownRow laneRecord
	admittedBefore    int // by a commit that was still under way

	streams   map[message.StreamID]*stream
	opened    []*stream // the same
	writes    []kv.Pair
	written   map[string]int // where a key is in writes
	notices   []notice
	admitted  int   // new streams
	lastMoved key   // by an upgrade
	unwritten int64 // how much more the open spools are yet to write
	erased    int64 // bytes of pieces
	leftovers int   // bodies that it has deleted, and not all of whose pieces it could
	deleted   bool
	short     bool
	crowded   bool
	err       error
}

// stream is a record that the transaction writes back if it has changed.
type stream struct {
	streamRecord
	stored []byte
	saves  streamSaves
	id     message.StreamID
	alias  alias
	ending bool // it is being forgotten, so it archives nothing
}

func (s *stream) exists() bool { return s.Expiry != 0 }

// Transactions and their streams are large, and come with every message.
var (
	spareStreams = sync.Pool{New: func() any { return new(stream) }}
	spareTxns    = sync.Pool{New: func() any { return &txn{streams: map[message.StreamID]*stream{}, written: map[string]int{}} }}
)

func newTxn(read *snapshot, named *names) *txn {
	t := spareTxns.Get().(*txn)
	t.snapshot, t.names = read, named
	return t
}

// recycle is called once nothing refers to the transaction or its streams.
func (t *txn) recycle() {
	for _, s := range t.opened {
		delete(t.streams, s.id) // clearing a map costs as much as it has ever held
		*s = stream{}
		spareStreams.Put(s)
	}
	clear(t.written)
	clear(t.opened)
	if len(t.writes) <= maxGroup {
		*t = txn{streams: t.streams, opened: t.opened[:0], written: t.written}
		spareTxns.Put(t)
	}
}

// begin reads the header and the totals.
func (t *txn) begin() {
	for tally := range t.tallies {
		row, _ := load[laneRecord](t, laneKey(tally))
		t.laneRecord = t.plus(row)
		if tally == t.tally {
			t.ownRow = row
		}
	}
	t.sumBefore = t.laneRecord
	switch value := t.get(in(tableHeader)); {
	case len(value) == 0:
		t.Ordinal = t.ordinal
	case value[0] > formatVersion:
		t.note(fmt.Errorf("the store has format %d, and this program knows only format %d", value[0], formatVersion))
	case value[0] < oldestInPlace:
		t.Ordinal = ordinal{Count: 1}
		t.upgradeHeader(value)
	default:
		t.header, _ = load[header](t, in(tableHeader))
		if t.headerBefore, t.Version = t.header, formatVersion; value[0] < formatVersion {
			t.beginUpgradeInPlace(value[0])
		}
	}
	t.note(t.ordinal.check(t.Ordinal))
	if t.headerBefore.Version == 0 {
		t.Version, t.Secret = formatVersion, t.names.secret
	} else if t.Secret != t.names.secret {
		t.names = newNames(t.Secret)
	}
}

func (t *txn) apply(group []*operation) {
	for _, op := range group {
		if t.err == nil {
			op.apply(t)
		}
	}
}

// finish returns what the transaction has to write.
func (t *txn) finish() []kv.Pair {
	for _, s := range t.opened {
		t.writeSaves(s)
		if !s.exists() && s.stored != nil {
			t.delete(streamKey(s.alias))
		} else if value := encode(&s.streamRecord); s.exists() && !bytes.Equal(value, s.stored) {
			t.put(streamKey(s.alias), value)
		}
	}
	if t.header != t.headerBefore {
		if t.tally != 0 {
			t.needAllLanes()
		}
		t.save(in(tableHeader), &t.header)
	}
	grown := t.Bytes - t.sumBefore.Bytes
	if grown > 0 && grown*int64(t.tallies) > t.limits.Capacity-t.sumBefore.Bytes {
		t.needAllLanes() // or the lanes together could pass the capacity
	}
	if t.laneRecord != t.sumBefore {
		t.save(laneKey(t.tally), &laneRecord{
			t.Head, t.ownRow.Bytes + grown, t.ownRow.Remembered + t.Remembered - t.sumBefore.Remembered,
			t.ownRow.LossClaims + t.LossClaims - t.sumBefore.LossClaims,
		})
	}
	if t.Head != t.sumBefore.Head {
		t.notices = append(t.notices, notice{kind: noticeLog, number: uint64(t.Head)})
	}
	return t.writes
}

func (t *txn) note(err error) { t.err = cmp.Or(t.err, err) }

// needAllLanes is called before a change to anything that is not one lane's own.
func (t *txn) needAllLanes() {
	if !t.turn.All {
		t.note(errAllLanes)
	}
}

// get returns nil if the key is absent. The caller must not change the value.
func (t *txn) get(k key) []byte {
	if at, found := t.written[string(k)]; found {
		return t.writes[at].Value
	}
	value, err := t.snapshot.get(k)
	t.note(err)
	return value
}

// put keeps its arguments, which must not change afterwards.
func (t *txn) put(k key, value []byte) {
	if at, found := t.written[string(k)]; found {
		t.writes[at].Value = value
		return
	}
	t.written[string(k)], t.writes = len(t.writes), append(t.writes, kv.Pair{Key: k, Value: value})
}

func (t *txn) delete(k key) { t.put(k, nil) }

func (t *txn) save(k key, r record) { t.put(k, encode(r)) }

func load[R any, P recordOf[R]](t *txn, k key) (_ R, found bool) {
	value := t.get(k)
	r, err := decode[R, P](value)
	t.note(err)
	return r, value != nil
}

// scan costs a round trip of its own, and does not see the transaction's writes.
func (t *txn) scan(from, to key, limit int) []kv.Pair {
	pairs, err := t.snapshot.from.Scan(t.snapshot.ctx, from, to, limit)
	t.note(err)
	return pairs
}

// stream returns a stream's record. Only the stream's own lane may change it.
func (t *txn) stream(id message.StreamID) *stream {
	s := t.streams[id]
	if s == nil {
		s = spareStreams.Get().(*stream)
		s.id = id
		t.names.block.Encrypt(s.alias[:], s.id[:])
		s.stored = t.get(streamKey(s.alias))
		t.note(decodeInto(&s.streamRecord, s.stored))
		t.streams[id], t.opened = s, append(t.opened, s)
	}
	return s
}
