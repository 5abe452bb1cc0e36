package postgres

import (
	"context"
	"strconv"

	"github.com/jackc/pgx/v5"

	"lanternpost/internal/base/kv"
)

const getRows = "select key, value from lanternpost_data where key = any($1)"

var scanRows = scanOf("lanternpost_data")

func scanOf(table string) string {
	return `select key, value from (
			select key, value, sum(length(value)) over (order by key rows unbounded preceding) - length(value) as before
			from ` + table + ` where key >= $1 and key < $2 order by key limit $3
		) page where before < ` + strconv.Itoa(kv.ScanBytes) + ` order by key`
}

// reader reads through a pool, or within a transaction.
type reader struct {
	seals sealer
	from  interface {
		Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error)
	}
}

// pairs opens the rows of a query.
func (r reader) pairs(rows pgx.Rows, err error) (pairs []kv.Pair, _ error) {
	if err != nil {
		return nil, unavailable(err)
	}
	defer rows.Close()
	for rows.Next() {
		raw := rows.RawValues() // bytea comes in binary
		value, err := r.seals.open(raw[0], raw[1])
		if err != nil {
			return nil, err
		}
		pairs = append(pairs, kv.Pair{Key: append([]byte{}, raw[0]...), Value: value})
	}
	if err := rows.Err(); err != nil {
		return nil, unavailable(err)
	}
	return pairs, nil
}

// valuesOf puts the values of pairs in the order of keys.
func valuesOf(keys [][]byte, pairs []kv.Pair) [][]byte {
	found := make(map[string][]byte, len(pairs))
	for _, pair := range pairs {
		found[string(pair.Key)] = pair.Value
	}
	values := make([][]byte, len(keys))
	for i, key := range keys {
		values[i] = found[string(key)]
	}
	return values
}

func (r reader) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	pairs, err := r.pairs(r.from.Query(ctx, getRows, keys))
	if err != nil {
		return nil, err
	}
	return valuesOf(keys, pairs), nil
}

func (r reader) Scan(ctx context.Context, from, to []byte, limit int) ([]kv.Pair, error) {
	return r.pairs(r.from.Query(ctx, scanRows, from, to, limit))
}
