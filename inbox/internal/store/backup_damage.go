package store

import (
	"context"
	"errors"
	"fmt"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// A backup has an empty piece in place of one that could not be read. No other piece is empty.

// errLeftOut is the damage of such a piece, which every replica has alike.
var errLeftOut = &leadersError{"a piece was damaged before the store was backed up", []error{kv.ErrDamaged, kv.ErrNoSoundReplica}}

func isLeftOut(piece []byte) bool { return piece != nil && len(piece) == 0 }

// isLasting reports whether an error is damage that no other replica will make up for.
func (s *shard) isLasting(err error) bool {
	return errors.Is(err, kv.ErrDamaged) && s.replicas == nil || errors.Is(err, kv.ErrNoSoundReplica)
}

// noReplicaHas reports whether a piece of a body, from first on, is damaged on every replica. Each may be damaged in another.
func (s *shard) noReplicaHas(ctx context.Context, e Entry, first int64) (bool, error) {
	group, _ := s.db.(interface {
		IsLost(context.Context, []byte) bool
	})
	for index := first; group != nil && index < message.Chunks(e.Size); index++ {
		if _, err := s.need(ctx, pieceKey(e.parts, index)); errors.Is(err, kv.ErrDamaged) {
			return errors.Is(err, errLeftOut) || group.IsLost(ctx, pieceKey(e.parts, index)), nil
		} else if err != nil {
			return false, unlessAbsent(err)
		}
	}
	return false, nil
}

// rowsToBackUp returns the next rows of any tables. A damaged piece ends them, and is left out.
func (s *shard) rowsToBackUp(ctx context.Context, from, to key) ([]kv.Pair, error) {
	rows, err := withoutGaps(s.db).Scan(ctx, from, to, pageRows)
	if damage, ok := errors.AsType[*kv.DamageError](err); ok && damage.Only != nil && s.isLasting(err) {
		return append(damage.Before, kv.Pair{Key: damage.Only, Value: []byte{}}), nil
	}
	return rows, err
}

// whyLeftOut reads a piece again, to tell a failure that may pass from a piece that is wrong or gone.
func (s *shard) whyLeftOut(ctx context.Context, k key) error {
	if piece, err := s.need(ctx, k); len(piece) > 0 || errors.Is(err, kv.ErrReadFailed) {
		return fmt.Errorf("%w (%w)", kv.ErrDamaged, kv.ErrReadFailed)
	}
	return kv.ErrDamaged
}

// nameLeftOut adds to an encoded page what holds the pieces that it leaves out.
func (s *shard) nameLeftOut(ctx context.Context, encoded []byte) ([]byte, error) {
	page, err := ParseBackupPage(encoded)
	var last BodyID
	for _, row := range page.Writes {
		if row.Key[0] == tablePiece && isLeftOut(row.Value) && BodyID(row.Key[1:]) != last {
			last = BodyID(row.Key[1:])
			page.LeftOut = append(page.LeftOut, s.nameHolder(ctx, last, s.whyLeftOut(ctx, row.Key)).Error())
		}
	}
	if page.LeftOut == nil {
		return encoded, err
	}
	return encode(&page), nil
}
