// Package bolt is the inbox's database on bbolt, for comparison with Pebble.
// To measure it, call Open from inbox.openDatabase.
package bolt

import (
	"bytes"
	"context"
	"math"

	"go.etcd.io/bbolt"

	"lanternpost/internal/store/kv"
)

var bucketName = []byte("data")

type database struct{ *bbolt.DB }

// Open opens or creates the file at path.
func Open(path string) (kv.DB, error) {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true, FreelistType: bbolt.FreelistMapType, InitialMmapSize: 16 << 30})
	if err != nil {
		return nil, err
	}
	return database{db}, db.Update(func(tx *bbolt.Tx) error {
		_, err := tx.CreateBucketIfNotExists(bucketName)
		return err
	})
}

func (d database) Update(_ context.Context, _ [][]byte, change func(kv.Tx) error) error {
	return d.DB.Update(func(tx *bbolt.Tx) error { return change(bucket{tx.Bucket(bucketName)}) })
}

func (d database) Get(ctx context.Context, key []byte) (value []byte, err error) {
	err = d.View(func(tx *bbolt.Tx) (err error) {
		value, err = bucket{tx.Bucket(bucketName)}.Get(ctx, key)
		return err
	})
	return value, err
}

func (d database) Scan(ctx context.Context, from, to []byte, limit int) (pairs []kv.Pair, err error) {
	err = d.View(func(tx *bbolt.Tx) (err error) {
		pairs, err = bucket{tx.Bucket(bucketName)}.Scan(ctx, from, to, limit)
		return err
	})
	return pairs, err
}

func (database) Listen(context.Context, func(string)) {}
func (database) Free() (int64, error)                 { return math.MaxInt64, nil }
func (database) Reclaim(context.Context) error        { return nil }

type bucket struct{ b *bbolt.Bucket }

func (b bucket) Get(_ context.Context, key []byte) ([]byte, error) {
	return bytes.Clone(b.b.Get(key)), nil
}

func (b bucket) Scan(_ context.Context, from, to []byte, limit int) (pairs []kv.Pair, _ error) {
	cursor, size := b.b.Cursor(), 0
	for k, v := cursor.Seek(from); k != nil && bytes.Compare(k, to) < 0 && len(pairs) < limit && size < kv.ScanBytes; k, v = cursor.Next() {
		pairs, size = append(pairs, kv.Pair{Key: bytes.Clone(k), Value: bytes.Clone(v)}), size+len(v)
	}
	return pairs, nil
}

func (b bucket) Put(key, value []byte) { _ = b.b.Put(key, append([]byte{}, value...)) }
func (b bucket) Delete(key []byte)     { _ = b.b.Delete(key) }
func (bucket) Announce(string)         {}

func (b bucket) DeleteRange(ctx context.Context, from, to []byte) error {
	for {
		pairs, _ := b.Scan(ctx, from, to, 1000)
		if len(pairs) == 0 {
			return nil
		}
		for _, pair := range pairs {
			b.Delete(pair.Key)
		}
	}
}
