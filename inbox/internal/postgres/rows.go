package postgres

import (
	"context"
	"crypto/cipher"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/crypto/chacha20poly1305"

	"lanternpost/internal/base/kv"
)

const (
	getRow   = "select value from lanternpost_data where key = $1"
	scanRows = `select key, value from (
			select key, value, sum(length(value)) over (order by key rows unbounded preceding) - length(value) as before
			from lanternpost_data where key >= $1 and key < $2 order by key limit $3
		) page where before < $4 order by key`
)

// A sealed value is sealVersion, a keyID, a nonce, and XChaCha20-Poly1305's ciphertext, which is bound to the row's key.
const (
	sealVersion = 3
	nonceAt     = 1 + len(keyID{})
	sealHeader  = nonceAt + chacha20poly1305.NonceSizeX
)

// ErrSeal means that the store does not open.
var ErrSeal = errors.New("the database was sealed under another key, or is damaged: use the inbox's own folder, with its store.key")

// keyID names a key of the rows. The inbox's own key, under which those are stored, has the zero ID.
type keyID [8]byte

type keyring map[keyID]cipher.AEAD

func (k keyring) add(id keyID, key []byte) {
	if aead, err := chacha20poly1305.NewX(key); err == nil {
		k[id] = aead
	}
}

// open returns nil unless a value is whole.
func (k keyring) open(key, sealed []byte) []byte {
	if k == nil {
		return sealed
	} else if len(sealed) < sealHeader || sealed[0] != sealVersion || k[keyID(sealed[1:])] == nil {
		return nil
	}
	value, _ := k[keyID(sealed[1:])].Open([]byte{}, sealed[nonceAt:sealHeader], sealed[sealHeader:], key)
	return value
}

// readKeys returns nil for a store of the first two releases, which have no seals.
func readKeys(ctx context.Context, conn *pgx.Conn, own [32]byte) (keyring, error) {
	var newest, id, sealed []byte // row 255 names the newest key
	if err := conn.QueryRow(ctx, "select ("+getRow+")", []byte{255}).Scan(&newest); err != nil || newest == nil {
		return nil, err
	}
	keys := keyring{}
	keys.add(keyID{}, own[:])
	rows, _ := conn.Query(ctx, "select id, sealed from lanternpost_keys where length(id) = 8") // its error comes with the rows
	_, err := pgx.ForEachRow(rows, []any{&id, &sealed}, func() error {
		keys.add(keyID(id), keys.open(id, sealed)) // a restore can leave one of another inbox
		return nil
	})
	if err == nil && len(keys) == 1 {
		err = ErrSeal
	}
	return keys, err
}

// open takes a damaged row from another host. It returns nil for a piece of a body that none has whole.
func (d *DB) open(ctx context.Context, key, sealed []byte) ([]byte, error) {
	if value := d.keys.open(key, sealed); value != nil {
		return value, nil
	} else if key[0] != kv.PieceTable { // whose rows never change, so that no host has an old value
		return nil, fmt.Errorf("a row of table %q does not open: %w", key[0], ErrSeal)
	}
	for _, s := range d.hosts {
		if s.failure == nil && s.conn.QueryRow(ctx, getRow, key).Scan(&sealed) == nil {
			if value := d.keys.open(key, sealed); value != nil {
				return value, nil
			}
		}
	}
	d.leftOut[string(key)] = true
	return nil, ctx.Err()
}

// LeftOut returns how many damaged pieces of bodies the reads have passed over.
func (d *DB) LeftOut() int { return len(d.leftOut) }

// Get implements kv.Reader.
func (d *DB) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	values := make([][]byte, len(keys))
	for i, key := range keys {
		pairs, err := d.Scan(ctx, key, kv.After(key), 1)
		if err != nil {
			return nil, err
		} else if len(pairs) > 0 {
			values[i] = pairs[0].Value
		}
	}
	return values, nil
}

// Scan implements kv.Reader.
func (d *DB) Scan(ctx context.Context, from, to []byte, limit int) ([]kv.Pair, error) {
	for {
		rows, _ := d.primary.conn.Query(ctx, scanRows, from, to, limit, kv.ScanBytes) // its error comes with the rows
		pairs, err := pgx.CollectRows(rows, pgx.RowToStructByPos[kv.Pair])
		if err != nil || len(pairs) == 0 {
			return nil, err
		}
		from = kv.After(pairs[len(pairs)-1].Key)
		for i, pair := range pairs {
			if pairs[i].Value, err = d.open(ctx, pair.Key, pair.Value); err != nil {
				return nil, err
			}
		}
		if pairs = slices.DeleteFunc(pairs, func(pair kv.Pair) bool { return pair.Value == nil }); len(pairs) > 0 {
			return pairs, nil
		}
	}
}
