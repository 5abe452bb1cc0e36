package embedded

import (
	"bytes"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"lanternpost/internal/base/kv"
)

// transaction indexes its batch only once it reads from a table that it has
// written to, which saving new messages never does. It drops the errors of a
// batch's writes, which are always nil for a batch that it has built itself.
type transaction struct {
	db      *pebble.DB
	batch   *pebble.Batch
	records recordCache
	written [256]bool // by table
}

func (t *transaction) reader(table byte) reader {
	if !t.written[table] {
		return reader{t.db}
	}
	if !t.batch.Indexed() {
		plain := t.batch
		defer plain.Close()
		t.batch = t.db.NewIndexedBatch()
		_ = t.batch.Apply(plain, nil)
	}
	return reader{t.batch}
}

func (t *transaction) Get(ctx context.Context, key []byte) ([]byte, error) {
	if value, held := t.records[string(key)]; held {
		return bytes.Clone(value), nil
	}
	value, err := t.reader(key[0]).Get(ctx, key)
	t.records.add(key, value)
	return value, err
}

func (t *transaction) Scan(ctx context.Context, from, to []byte, limit int) ([]kv.Pair, error) {
	return t.reader(from[0]).Scan(ctx, from, to, limit)
}

func (t *transaction) Put(key, value []byte) {
	t.written[key[0]] = true
	t.records.update(key, value)
	_ = t.batch.Set(key, value, nil)
}

func (t *transaction) Delete(key []byte) {
	t.written[key[0]] = true
	delete(t.records, string(key))
	_ = t.batch.Delete(key, nil)
}

func (t *transaction) DeleteRange(_ context.Context, from, to []byte) error {
	t.written[from[0]] = true
	clear(t.records)
	return t.batch.DeleteRange(from, to, nil)
}

func (*transaction) Announce(string) {}

// Interrupted is false, since nothing can replace a folder that is open.
func (*transaction) Interrupted() bool { return false }
