package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"

	"lanternpost/internal/base/kv"
)

// transaction gathers its writes, so that a whole group commit takes a few round trips.
type transaction struct {
	conn        *pgx.Conn
	origin      string // starts each notification, so that its own process can skip it
	interrupted bool
	known       map[string][]byte // nil for a key known to be absent
	dirty       map[string]bool
	topics      []string
}

func (t *transaction) Interrupted() bool { return t.interrupted }

// prefetch reads in one round trip the keys that the transaction expects to need.
func (t *transaction) prefetch(ctx context.Context, expect [][]byte) error {
	pairs, err := reader{t.conn}.pairs(ctx, "select key, value from lanternpost_data where key = any($1)", expect)
	for _, key := range expect {
		t.known[string(key)] = nil
	}
	for _, pair := range pairs {
		t.known[string(pair.Key)] = pair.Value
	}
	return err
}

func (t *transaction) Get(ctx context.Context, key []byte) ([]byte, error) {
	if value, ok := t.known[string(key)]; ok {
		return value, nil
	}
	return reader{t.conn}.Get(ctx, key)
}

func (t *transaction) Scan(ctx context.Context, from, to []byte, limit int) ([]kv.Pair, error) {
	if err := t.flush(ctx); err != nil {
		return nil, err
	}
	return reader{t.conn}.Scan(ctx, from, to, limit)
}

func (t *transaction) Put(key, value []byte) {
	t.known[string(key)], t.dirty[string(key)] = append([]byte{}, value...), true
}

func (t *transaction) Delete(key []byte) { t.known[string(key)], t.dirty[string(key)] = nil, true }

func (t *transaction) DeleteRange(ctx context.Context, from, to []byte) error {
	if err := t.flush(ctx); err != nil {
		return err
	}
	clear(t.known)
	_, err := t.conn.Exec(ctx, "delete from lanternpost_data where key >= $1 and key < $2", from, to)
	return err
}

func (t *transaction) Announce(topic string) { t.topics = append(t.topics, t.origin+topic) }

func (t *transaction) flush(ctx context.Context) error {
	var keys, values, deleted [][]byte
	for key := range t.dirty {
		if value := t.known[key]; value == nil {
			deleted = append(deleted, []byte(key))
		} else {
			keys, values = append(keys, []byte(key)), append(values, value)
		}
	}
	var batch pgx.Batch
	if len(keys) > 0 {
		batch.Queue(`insert into lanternpost_data select * from unnest($1::bytea[], $2::bytea[])
			on conflict (key) do update set value = excluded.value`, keys, values)
	}
	if len(deleted) > 0 {
		batch.Queue("delete from lanternpost_data where key = any($1)", deleted)
	}
	if len(t.topics) > 0 {
		batch.Queue("select pg_notify($1, topic) from unnest($2::text[]) topic", channel, t.topics)
	}
	clear(t.dirty)
	t.topics = nil
	if batch.Len() == 0 {
		return nil
	}
	return t.conn.SendBatch(ctx, &batch).Close()
}
