package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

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

// querier is a pool, a connection or a transaction.
type querier interface {
	Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error)
}

// reader reads through a pool, or within a transaction.
type reader struct {
	keys *keyring
	from querier
}

// sealedRows returns the rows of a query as they are stored.
func sealedRows(rows pgx.Rows, err error) (pairs []kv.Pair, _ error) {
	if err != nil {
		return nil, unavailable(err)
	}
	defer rows.Close()
	for rows.Next() {
		raw := rows.RawValues() // bytea comes in binary
		pairs = append(pairs, kv.Pair{Key: bytes.Clone(raw[0]), Value: bytes.Clone(raw[1])})
	}
	if err := rows.Err(); err != nil {
		return nil, unavailable(err)
	}
	return pairs, nil
}

// open takes the seals off rows, in place.
func (r reader) open(ctx context.Context, pairs []kv.Pair) error {
	for i, pair := range pairs {
		seals, err := r.keys.find(ctx, r.from, idAt(pair.Value, 1))
		if err != nil {
			return err
		} else if pairs[i].Value, err = seals.open(pair.Key, pair.Value); err != nil {
			return err
		}
	}
	return nil
}

func (r reader) query(ctx context.Context, sql string, args ...any) ([]kv.Pair, error) {
	pairs, err := sealedRows(r.from.Query(ctx, sql, args...))
	if err == nil {
		err = r.open(ctx, pairs)
	}
	if err != nil {
		return nil, err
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
	pairs, err := r.query(ctx, getRows, keys)
	if cause := damageIn(err); cause != nil && slices.ContainsFunc(keys, isPiece) {
		return nil, fmt.Errorf("%w: %w", kv.ErrDamaged, cause)
	} else if err != nil {
		return nil, err
	}
	return valuesOf(keys, pairs), nil
}

// Only a piece counts as damaged. Any other row that does not open may mean a wrong key, which nothing must pass over.
func isPiece(key []byte) bool { return key[0] == kv.PieceTable }

var errPieceSeal = errors.New("a piece in the database is not what was saved")

// damageIn returns the cause of a read's failure, if that lies in what the database holds.
func damageIn(err error) error {
	const internalErrors = "XX" // the class of corrupt data and indexes
	if failure, answered := errors.AsType[*pgconn.PgError](err); answered && strings.HasPrefix(failure.Code, internalErrors) {
		return failure
	} else if errors.Is(err, errSeal) {
		return errPieceSeal
	}
	return nil
}

func (r reader) Scan(ctx context.Context, from, to []byte, limit int) ([]kv.Pair, error) {
	return r.query(ctx, scanRows, from, to, limit)
}

func (d *DB) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	return pooled(ctx, d, func(ctx context.Context, r reader) ([][]byte, error) { return r.Get(ctx, keys...) })
}

func (d *DB) Scan(ctx context.Context, from, to []byte, limit int) ([]kv.Pair, error) {
	return pooled(ctx, d, func(ctx context.Context, r reader) ([]kv.Pair, error) { return r.Scan(ctx, from, to, limit) })
}

// pooled reads outside any transaction, and within readTimeout. It tries once more if there is time,
// since the primary may have moved, or the rows' key been replaced between two statements.
func pooled[T any](ctx context.Context, d *DB, read func(context.Context, reader) (T, error)) (result T, err error) {
	limited, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for range 2 {
		if result, err = read(limited, reader{d.keys, d.pool}); err == nil || ctx.Err() != nil || errors.Is(err, errAwaited) {
			break
		} else if errors.Is(err, kv.ErrUnavailable) {
			d.finder.doubt()
		}
		if limited.Err() != nil {
			return result, fmt.Errorf("%w: a read had no answer in %v", kv.ErrUnavailable, readTimeout)
		}
	}
	return result, err
}
