package store

import (
	"context"
	"slices"

	"lanternpost/internal/message"
)

// BodyID names a body that is stored in pieces of message.ChunkSize, so that nobody has
// to hold all of it in memory. Until its last piece is in, it is a spool.
type BodyID [16]byte

// NewBodyID returns a BodyID of its own.
func NewBodyID() BodyID { return randomID() }

func spoolKey(stream message.StreamID, body BodyID) key { return in(tableSpool).id(stream).id(body) }

func pieceKey(stream message.StreamID, body BodyID, index int64) key {
	return in(tablePiece).id(stream).id(body).number(uint64(index))
}

// openSpool starts a body. The caller has charged for all of it.
func (t *txn) openSpool(s *stream, body BodyID, size int64) {
	t.put(spoolKey(s.id, body), spoolRecord{Size: size, Active: t.now.UnixMilli()}, nil)
}

// spool stores the next piece.
func (t *txn) spool(s *stream, piece Incoming) message.Code {
	record, _ := load[spoolRecord](t, spoolKey(s.id, piece.Of))
	if record.Active == 0 || record.Received != piece.Offset {
		return message.ErrBusy // the start was deleted or lost, so it must come again
	}
	if piece.Offset > 0 {
		if !t.hasRoom(int64(len(piece.Body))) {
			return message.ErrFull
		}
		t.room -= int64(len(piece.Body))
	}
	t.putPieces(s, piece.Of, piece.Offset, piece.Body)
	record.Received, record.Active = piece.Offset+int64(len(piece.Body)), t.now.UnixMilli()
	t.put(spoolKey(s.id, piece.Of), record, nil)
	return 0
}

func (t *txn) putPieces(s *stream, body BodyID, offset int64, content []byte) {
	index := offset / message.ChunkSize
	if len(content) == 0 {
		t.tx.Put(pieceKey(s.id, body, 0), nil) // an empty file is downloaded as one empty piece
	}
	for piece := range slices.Chunk(content, message.ChunkSize) {
		t.tx.Put(pieceKey(s.id, body, index), piece)
		index++
	}
}

func (t *txn) removePieces(s *stream, body BodyID, size int64) {
	for index := range int64(message.DownloadLength(size)) {
		t.tx.Delete(pieceKey(s.id, body, index))
	}
}

// discard deletes a spool, if it is there.
func (t *txn) discard(s *stream, body BodyID) {
	if record, _ := load[spoolRecord](t, spoolKey(s.id, body)); record.Active != 0 {
		t.removePieces(s, body, record.Received)
		t.tx.Delete(spoolKey(s.id, body))
		t.refund(s, record.Size+entryCost)
	}
}

// Discard deletes a body that will not be finished. If it fails, a sweep does so later.
func (s *Store) Discard(ctx context.Context, stream message.StreamID, body BodyID) error {
	return s.update(ctx, operation{}, func(t *txn) error {
		t.discard(t.stream(stream), body)
		return nil
	})
}

// Piece returns one piece of a body, or ErrNotFound once that is deleted.
func (s *Store) Piece(ctx context.Context, stream message.StreamID, body BodyID, index int64) ([]byte, error) {
	return s.need(ctx, pieceKey(stream, body, index))
}

func (s *Store) need(ctx context.Context, k key) ([]byte, error) {
	value, err := s.db.Get(ctx, k)
	if value == nil && err == nil {
		err = ErrNotFound
	}
	return value, err
}

// join returns a whole body, or ErrNotFound once it is deleted.
func (s *Store) join(ctx context.Context, stream message.StreamID, body BodyID, size int64) ([]byte, error) {
	pieces, err := s.db.Scan(ctx, pieceKey(stream, body, 0), pieceKey(stream, body, message.Chunks(size)), int(message.Chunks(size)))
	content := make([]byte, 0, size)
	for _, piece := range pieces {
		content = append(content, piece.Value...)
	}
	if err == nil && int64(len(content)) != size {
		err = ErrNotFound
	}
	return content, err
}
