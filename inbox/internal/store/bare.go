package store

import (
	"context"

	"lanternpost/internal/base/kv"
)

// mostBareStreams bounds what IsBare reads.
const mostBareStreams = 256

// IsBare reports whether a shard has begun, and surely holds no message, upload, token, consumer or ban,
// and no reply but short ones whose stream has been deleted.
func IsBare(rows kv.Reader) bool {
	ctx := context.Background()
	if found, err := rows.Get(ctx, in(tableHeader)); err != nil || found[0] == nil {
		return false
	}
	for _, table := range []byte{tableLog, tableUpload, tablePiece, tableTokens, tableConsumer} {
		if found, err := rows.Scan(ctx, in(table), in(table).end(), 1); err != nil || len(found) > 0 {
			return false
		}
	}
	from := key(in(tableStream))
	for range mostBareStreams {
		found, err := rows.Scan(ctx, from, in(tableStream).end(), 1)
		if err != nil || len(found) == 0 {
			return err == nil
		} else if stream, err := decode[streamRecord](found[0].Value); err != nil || stream.Banned || stream.Dismissed < stream.Replies.Count {
			return false
		}
		from = after(found[0].Key)
	}
	return false
}
