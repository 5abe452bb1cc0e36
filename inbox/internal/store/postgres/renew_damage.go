package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
)

var errUnlistedStandby = errors.New("the standby may have a sound copy, so name it in the URL, or delete what is damaged")

// soundValues is Get, but takes a damaged piece from another server. It adds to lost the keys of those that are damaged on all.
func (d *DB) soundValues(ctx context.Context, conn *pgx.Conn, keys [][]byte, lost map[string]bool) ([][]byte, error) {
	values, err := reader{d.keys, conn}.Get(ctx, keys...)
	if !errors.Is(err, errPieceSeal) {
		return values, err
	} else if len(keys) > 1 {
		first, err := d.soundValues(ctx, conn, keys[:len(keys)/2], lost)
		if err != nil {
			return nil, err
		}
		second, err := d.soundValues(ctx, conn, keys[len(keys)/2:], lost)
		return append(first, second...), err
	}
	value, err := d.soundCopy(ctx, keys[0])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errPieceSeal, err)
	} else if value == nil {
		lost[string(keys[0])] = true
	}
	return [][]byte{value}, nil
}

// soundCopy returns nil only if every server has shown a damaged one.
func (d *DB) soundCopy(ctx context.Context, key []byte) (_ []byte, unasked error) {
	hosts := hostsOf(&d.finder.config.Config)
	if len(hosts) == 1 && !d.alone {
		return nil, errUnlistedStandby
	}
	for _, h := range hosts {
		if value, err := d.copyAt(ctx, h, key); err == nil {
			return value, nil
		} else if !errors.Is(err, errPieceSeal) {
			unasked = fmt.Errorf("%s may have a sound copy, but %w", nameOf(h[0]), err)
		}
	}
	return nil, unasked
}

func (d *DB) copyAt(ctx context.Context, h host, key []byte) ([]byte, error) {
	conn, err := pgx.ConnectConfig(ctx, h.alone(d.finder.config))
	if err != nil {
		return nil, noAnswer(err)
	}
	defer conn.Close(ctx)
	values, err := reader{d.keys, conn}.Get(ctx, key)
	if err != nil {
		return nil, err
	} else if values[0] == nil {
		return nil, errors.New("has yet to replay it")
	}
	return values[0], nil
}
