package store

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// A repeat costs a source only a few bytes, so these bound what checking it costs the store.
const (
	// trustFactor is for how many times as long as its reading took a body then counts as sound.
	trustFactor = 20
	// After freeReads, a check's reads take turns with those of all the shard's other checks.
	freeReads = 8
	// checkedAtOnce is how many pieces or entries one read takes.
	checkedAtOnce = 16
)

// soundBodies remembers the last bodies that were read whole.
type soundBodies [1024]struct {
	sync.Mutex
	body  BodyID
	until time.Duration // by Uptime
}

var soundSeed = maphash.MakeSeed()

// checker reads what a stream holds, outside any transaction.
type checker struct {
	*shard
	stream message.StreamID
	reads  int
	// lasting is for the reads that go on when the caller has gone.
	lasting context.Context
}

func (s *shard) checker(id message.StreamID) *checker {
	return &checker{shard: s, stream: id, lasting: s.ctx}
}

func (c *checker) awaitTurn() (done func()) {
	if c.reads++; c.reads <= freeReads {
		return func() {}
	}
	c.checking <- struct{}{}
	return func() { <-c.checking }
}

func (c *checker) Get(ctx context.Context, keys ...key) ([][]byte, error) {
	defer c.awaitTurn()()
	return c.db.Get(ctx, keys...)
}

func (c *checker) Scan(ctx context.Context, from, to key, limit int) ([]kv.Pair, error) {
	defer c.awaitTurn()()
	return c.db.Scan(ctx, from, to, limit)
}

// eachRow visits all in [from, to).
func (c *checker) eachRow(ctx context.Context, from, to key, visit func(kv.Pair)) error {
	for {
		page, err := c.Scan(ctx, from, to, pageRows)
		for _, row := range page {
			visit(row)
		}
		if err != nil || !stoppedShort(page, pageRows) {
			return err
		}
		from = after(page[len(page)-1].Key)
	}
}

// isUnreadable reports whether a piece of a body is damaged or absent, as it also is once the body has been deleted.
// It reads to the end even if the caller has gone, whose retry then finds the answer.
func (c *checker) isUnreadable(body content) (bool, error) {
	pieces := message.Chunks(body.Size)
	if pieces <= checkedAtOnce {
		return c.lacksPieces(body.Body, 0, pieces)
	}
	last := &c.sound[maphash.Comparable(soundSeed, body.Body)%uint64(len(c.sound))]
	last.Lock()
	defer last.Unlock()
	began := c.Uptime()
	if last.body == body.Body && began < last.until {
		return false, nil
	}
	for first := int64(0); first < pieces; first += checkedAtOnce {
		if lacks, err := c.lacksPieces(body.Body, first, min(first+checkedAtOnce, pieces)); lacks || err != nil {
			return lacks, err
		}
	}
	last.body, last.until = body.Body, c.Uptime()+trustFactor*(c.Uptime()-began)
	return false, nil
}

// lacksPieces is isUnreadable for those in [first, end). A damaged replica fails instead, while it may give way to a sound one.
func (c *checker) lacksPieces(body BodyID, first, end int64) (bool, error) {
	_, lacks, err := c.readPieces(body, first, end)
	return lacks, err
}

func (c *checker) readPieces(body BodyID, first, end int64) (_ [][]byte, lacks bool, _ error) {
	var keys []key
	for index := first; index < end; index++ {
		keys = append(keys, pieceKey(body, index))
	}
	pieces, err := c.Get(c.lasting, keys...)
	if c.isLasting(err) {
		return nil, true, nil
	}
	return pieces, err == nil && slices.ContainsFunc(pieces, func(piece []byte) bool { return len(piece) == 0 }), err
}

// heldEntry is an entry of the log, without a message's text.
type heldEntry struct {
	entryRecord
	place Place
}

// newestEntries returns the stream's entries that are wanted, from its newest back to one that is the last.
// With kv.ErrDamaged, it has left out those that it could not read.
func (c *checker) newestEntries(ctx context.Context, judge func(entryRecord) (wanted, last bool)) (held []heldEntry, _ error) {
	var result outcome
	done := false
	read := func(places []Place) error {
		rows, err := rowsAt(ctx, c, places)
		for i := 0; i < len(rows) && !done; i++ {
			entry, err := decode[entryRecord](rows[i].Value)
			if err != nil {
				return err
			}
			var wanted bool
			if wanted, done = judge(entry); wanted {
				entry.Tail = nil
				held = append(held, heldEntry{entry, placeOf(rows[i])})
			}
		}
		return err
	}
	result.note(c.placesBackwards(ctx, func(places []Place) bool {
		aroundDamage(places, read, func(_ []Place, err error) { _ = done || result.note(err) })
		return !done && result.failure == nil
	}))
	return held, result.err()
}

// placesBackwards passes on the places of the stream's entries, a few at a time, for as long as use wants more.
// A database scans only forwards, so it takes ever wider ranges of the index.
func (c *checker) placesBackwards(ctx context.Context, use func([]Place) (more bool)) error {
	a := c.alias(c.stream)
	record, err := fetch[streamRecord](ctx, c.shard, streamKey(a))
	if len(record.Newest) == 0 {
		return unlessAbsent(err)
	}
	var places []Place
	for _, entry := range record.Newest {
		places = append(places, entry.Place)
	}
	for end, span, left := places[0], Place(pageRows), record.Entries; ; span *= 16 {
		slices.Reverse(places)
		for part := range slices.Chunk(places, checkedAtOnce) {
			if !use(part) {
				return nil
			}
		}
		if left -= int64(len(places)); left <= 0 || end == 0 {
			return nil
		}
		start := end - span
		if span > end/16 {
			start = 0
		}
		places = nil
		if err := c.eachRow(ctx, indexKey(a, start), indexKey(a, end), func(row kv.Pair) { places = append(places, placeOf(row)) }); err != nil {
			return err
		}
		end = start
	}
}

func unlessAbsent(err error) error {
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}
