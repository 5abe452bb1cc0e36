package embedded

import (
	"bytes"
	"context"

	"lanternpost/internal/base/kv"
)

const (
	maxRecords     = 1 << 13
	maxRecordBytes = 640
)

// recordCache holds the small values that transactions have read or written, as the last one left
// them. Each reads the header and its streams' records, and a new reply is soon read. A map
// is far cheaper than Pebble's levels.
type recordCache map[string][]byte

func (c recordCache) add(key, value []byte) {
	if value == nil || len(value) > maxRecordBytes {
		return
	}
	if len(c) == maxRecords {
		clear(c)
	}
	c[string(key)] = value
}

func (c recordCache) update(key, value []byte) {
	if value == nil || len(value) > maxRecordBytes {
		delete(c, string(key))
	} else {
		c.add(key, bytes.Clone(value)) // the caller may use its memory again
	}
}

// cachedReader is how a transaction reads.
type cachedReader struct {
	kv.Reader
	records recordCache
}

func (r cachedReader) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	values := make([][]byte, len(keys))
	for i, key := range keys {
		if values[i] = r.records[string(key)]; values[i] != nil {
			continue
		}
		read, err := r.Reader.Get(ctx, key)
		if err != nil {
			return nil, err
		}
		values[i] = read[0]
		r.records.add(key, read[0])
	}
	return values, nil
}
