package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// BodyID names a body that is stored in pieces of message.ChunkSize, so that nobody has
// to hold all of it in memory. Until its last piece is in, it is a spool.
type BodyID [16]byte

// Bodies are counted from a random start.
var (
	firstBody = rand.Uint32()
	bodies    atomic.Uint32
)

// NewBodyID returns a BodyID of its own. It is random but for a count at its start. So a database
// writes new pieces beside each other, and need not sort them in among all the older ones.
func NewBodyID() BodyID {
	id := randomID()
	binary.BigEndian.PutUint32(id[:], firstBody+bodies.Add(1))
	return id
}

func (r spoolRecord) account(s *stream) *account {
	if r.Reply {
		return &s.Received
	}
	return &s.Sent
}

// openSpool starts a body that fits. It is charged whole, so that many halves cannot fill the store.
func (t *txn) openSpool(s *stream, body BodyID, record spoolRecord) {
	t.charge(s, record.account(s), record.Size+entryCost)
	t.unwritten += record.Size
	record.Active = t.now.UnixMilli()
	t.save(spoolKey(s.alias, body), &record)
}

// touchSpool notes that a spool, if it is there, has not been given up.
func (t *txn) touchSpool(s *stream, body BodyID) {
	if record, found := load[spoolRecord](t, spoolKey(s.alias, body)); found && t.needsSign(record.Active) {
		record.showLife(t.now)
		t.save(spoolKey(s.alias, body), &record)
	}
}

// spool stores the next piece.
func (t *txn) spool(s *stream, piece Incoming) message.Code {
	record, found := load[spoolRecord](t, spoolKey(s.alias, piece.Of))
	if !found || record.Received != piece.Offset {
		return message.ErrBusy // the start was deleted or lost, so it must come again
	}
	// The piece's own room is set aside, but the disk may have filled since. Only a loan may use the reserve.
	if !t.hasRoom(0) || record.Size > earlyLoan && !t.hasRoom(t.withoutLoan(s, record.account(s))) {
		return message.ErrFull
	}
	t.unwritten -= int64(len(piece.Body))
	t.putPieces(piece.Of, piece.Offset, piece.Body)
	record.Received = piece.Offset + int64(len(piece.Body))
	record.showLife(t.now)
	t.save(spoolKey(s.alias, piece.Of), &record)
	return 0
}

func (t *txn) putPieces(body BodyID, offset int64, content []byte) {
	index := offset / message.ChunkSize
	for piece := range slices.Chunk(content, message.ChunkSize) {
		t.put(pieceKey(body, index), piece)
		index++
	}
}

// share adds a holder to a body. The store counts the body once, so it needs no loan, and every
// holder's account counts it in full.
func (t *txn) share(holder *account, c *content) {
	record := shareRecord{Holders: 1}
	if c.Shared {
		record, _ = load[shareRecord](t, shareKey(c.Body))
	}
	c.Shared, record.Holders = true, record.Holders+1
	t.save(shareKey(c.Body), &record)
	holder.Bytes += c.Size
}

// release deletes a body's pieces, unless another holder is left. The caller refunds its size either way.
func (t *txn) release(c content) {
	if c.Shared {
		record, _ := load[shareRecord](t, shareKey(c.Body))
		if record.Holders--; record.Holders > 0 {
			t.save(shareKey(c.Body), &record)
			t.Bytes += c.Size
			return
		}
		t.delete(shareKey(c.Body))
	}
	if !t.erase(c) {
		t.leftovers++
	}
}

// discard deletes a spool, if it is there.
func (t *txn) discard(s *stream, body BodyID) {
	if record, found := load[spoolRecord](t, spoolKey(s.alias, body)); found {
		t.release(content{body, record.Received, record.Shared})
		t.delete(spoolKey(s.alias, body))
		t.refund(record.account(s), record.Size+entryCost)
		t.unwritten -= record.Size - record.Received
		t.addRoom(record.Size - record.Received)
	}
}

// spoolsOf returns the spools of one of a stream's accounts that have a key, or with zero none.
func (t *txn) spoolsOf(s *stream, a *account, key [16]byte) (bodies []BodyID) {
	spools, _ := rowsOf[spoolRecord](t, in(tableSpool).id(s.alias))
	for body, spool := range spools {
		if spool.account(s) == a && spool.Key == key {
			bodies = append(bodies, body)
		}
	}
	return bodies
}

// discardAttempts deletes those. A process that has died leaves its own behind, with text that the service may then delete.
func (t *txn) discardAttempts(s *stream, a *account, key [16]byte) {
	for _, body := range t.spoolsOf(s, a, key) {
		t.discard(s, body)
	}
}

// discardSpools deletes the spools under a prefix that are given up, by their last sign of life.
func (s *shard) discardSpools(ctx context.Context, prefix keyBuilder, givenUp func(t *txn, active int64) bool) error {
	return s.each(ctx, prefix, func(pair kv.Pair) (task, error) {
		return s.streamTask(pair.Key, func(t *txn, stream *stream) {
			if spool, _ := load[spoolRecord](t, pair.Key); givenUp(t, spool.Active) {
				t.discard(stream, lastID(pair.Key))
			}
		}), nil
	})
}

func (s *shard) discard(ctx context.Context, id message.StreamID, body BodyID) error {
	return s.update(ctx, id, operation{harmless: true}, func(t *txn, stream *stream) error {
		t.discard(stream, body)
		return nil
	})
}

// need reads a value outside any transaction, or returns ErrNotFound.
func (s *shard) need(ctx context.Context, k key) ([]byte, error) {
	values, err := s.db.Get(ctx, k)
	if err != nil {
		return nil, err
	} else if values[0] == nil {
		return nil, ErrNotFound
	} else if k[0] == tablePiece && isLeftOut(values[0]) {
		return nil, errLeftOut
	}
	return values[0], nil
}

// fetch is need, for a record.
func fetch[R any, P recordOf[R]](ctx context.Context, s *shard, k key) (none R, _ error) {
	value, err := s.need(ctx, k)
	if err != nil {
		return none, err
	}
	return decode[R, P](value)
}

// join reads whole bodies in one round trip. One that has been deleted is nil.
func (s *shard) join(ctx context.Context, bodies []content) ([][]byte, error) {
	var keys []key
	for _, body := range bodies {
		for index := range message.Chunks(body.Size) {
			keys = append(keys, pieceKey(body.Body, index))
		}
	}
	if len(keys) == 0 {
		return nil, nil
	}
	pieces, err := s.db.Get(ctx, keys...)
	if err != nil {
		return nil, err
	} else if slices.ContainsFunc(pieces, isLeftOut) {
		return nil, errLeftOut
	}
	joined := make([][]byte, len(bodies))
	for i, body := range bodies {
		count := message.Chunks(body.Size)
		if whole := bytes.Join(pieces[:count], nil); int64(len(whole)) == body.Size {
			joined[i] = whole
		}
		pieces = pieces[count:]
	}
	return joined, nil
}

type spoolRecord struct {
	Size, Received, Active int64
	Renewed                int64    // by its process, or 0 if it has no lease
	Reply                  bool     // it is charged to what the stream receives
	Shared                 bool     // as in content
	Mends                  bool     // it is to replace the damaged file of the reply with its key
	Overtaken              bool     // its stream has been deleted since it began
	Key                    [16]byte // as in replyRecord
}

func (r *spoolRecord) fields(c *codec) {
	numbers(c, &r.Size, &r.Received, &r.Active)
	hasKey, leased := r.Key != [16]byte{}, r.Renewed != 0
	if c.flags(&r.Reply, &r.Shared, &hasKey, &r.Mends, &leased, &r.Overtaken); hasKey {
		c.array(r.Key[:])
	}
	if leased {
		numbers(c, &r.Renewed)
	}
}

// PieceReader reads a stored body, a piece at a time.
type PieceReader struct {
	Size   int64
	Piece  func(index int64) ([]byte, error)
	next   int64
	unread []byte
	err    error // of the last Piece
}

func (s *shard) reader(ctx context.Context, c content) *PieceReader {
	return &PieceReader{Size: c.Size, Piece: func(index int64) ([]byte, error) { return s.need(ctx, pieceKey(c.Body, index)) }}
}

func (r *PieceReader) Read(p []byte) (int, error) {
	err := r.fill()
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, err
}

// WriteTo spares io.Copy a copy, and writes each piece at once.
func (r *PieceReader) WriteTo(w io.Writer) (written int64, _ error) {
	for {
		if err := r.fill(); err != nil {
			return written, r.err
		}
		n, err := w.Write(r.unread)
		if written, r.unread = written+int64(n), r.unread[n:]; err != nil {
			return written, err
		}
	}
}

// fill reads the next piece, once the last is used up.
func (r *PieceReader) fill() error {
	if len(r.unread) > 0 {
		return nil
	} else if r.next == message.Chunks(r.Size) {
		return io.EOF
	} else if r.unread, r.err = r.Piece(r.next); r.err == nil {
		r.next++
	}
	return r.err
}
