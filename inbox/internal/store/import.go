package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"

	"lanternpost/internal/base/kv"
)

var errImportDiffers = errors.New("the copy differs from the database, so that has changed meanwhile or a disk is faulty: stop every process of the inbox, and try again")

// Import copies a PostgreSQL database into an empty one, reads both again to compare them, and holds the copy.
// It only reads the first. The rows are the same but for the totals, which it kept in several tallies.
func Import(ctx context.Context, from kv.Reader, to kv.DB, why Cause) error {
	if err := withOneTally(ctx, from, func(rows []kv.Pair) error { return BackupPage{Writes: rows}.Apply(ctx, to) }); err != nil {
		return err
	}
	var digests [2][]byte
	err := together(2, func(i int) error {
		hash := sha256.New()
		defer func() { digests[i] = hash.Sum(nil) }()
		return withOneTally(ctx, []kv.Reader{from, to}[i], func(rows []kv.Pair) error {
			for i := range rows {
				hash.Write(encode(&BackupPage{Writes: rows[i : i+1]}))
			}
			return ctx.Err()
		})
	})
	if err != nil {
		return err
	} else if !bytes.Equal(digests[0], digests[1]) {
		return errImportDiffers
	}
	return HoldAtStart(ctx, to, why)
}

// withOneTally passes on all rows in order, with the tallies added up.
func withOneTally(ctx context.Context, db kv.Reader, use func([]kv.Pair) error) error {
	for table := byte(1); table < 255; table++ {
		for from := key(in(table)); ; {
			rows, err := db.Scan(ctx, from, in(table).end(), pageRows)
			if err != nil {
				return err
			} else if len(rows) == 0 {
				break
			}
			if from = after(rows[len(rows)-1].Key); table == tableLane {
				rows, err = sumOfTallies(rows)
			}
			if err != nil {
				return err
			} else if err := use(rows); err != nil {
				return err
			}
		}
	}
	return nil
}

func sumOfTallies(rows []kv.Pair) ([]kv.Pair, error) {
	var sum laneRecord
	for _, row := range rows {
		tally, err := decode[laneRecord](row.Value)
		if err != nil {
			return nil, err
		}
		sum = sum.plus(tally)
	}
	return []kv.Pair{{Key: totalsKey(), Value: encode(&sum)}}, nil
}
