package store

import (
	"context"
	"slices"

	"lanternpost/internal/base/kv"
)

// Carry is what a restore leaves for a shard's first start: the bodies that its backup lacks, whose sources must be told.
// Replicas are restored to equal bytes, so that is done by calls afterwards, which are safe to repeat.
type Carry struct{ leftOut []BodyID }

func (c *Carry) fields(to *codec) {
	many(to, &c.leftOut, func(body *BodyID, c *codec) { c.array(body[:]) })
}

// ParseCarry reads what Encode has written.
func ParseCarry(encoded []byte) (Carry, error) { return decode[Carry](encoded) }

// Encode returns nil if there is nothing to do.
func (c *Carry) Encode() []byte {
	if len(c.leftOut) == 0 {
		return nil
	}
	return encode(c)
}

// AddLeftOut takes in the bodies of which a backup's page lacks a piece.
func (c *Carry) AddLeftOut(page BackupPage) {
	for _, row := range page.Writes {
		if len(row.Key) == kv.PieceKeyBytes && row.Key[0] == tablePiece && isLeftOut(row.Value) && !slices.Contains(c.leftOut, BodyID(row.Key[1:])) {
			c.leftOut = append(c.leftOut, BodyID(row.Key[1:]))
		}
	}
}

// CarryOver does it all in a shard.
func (store *Store) CarryOver(ctx context.Context, shard int, c Carry) error {
	for _, body := range c.leftOut {
		if err := store.do(ctx, shard, &carryCall{body: body}); err != nil {
			return err
		}
	}
	return nil
}

type carryCall struct {
	plainCall
	body BodyID
}

func (k *carryCall) request(c *codec)                       { c.array(k.body[:]) }
func (k *carryCall) on(ctx context.Context, s *shard) error { return s.loseBody(ctx, k.body) }
