package store

import (
	"context"
	"fmt"

	"lanternpost/internal/base/kv"
)

func (p shardPlace) check(made shardPlace) error {
	if made != p {
		return fmt.Errorf("%v was made as %v; an inbox keeps the databases that it began with, in their order", p, made)
	}
	return nil
}

// CheckPlace fails if a database was made for another place than index in a list of count. It changes
// nothing, whereas Open gives an empty database its place for good. placed is false if it has none yet.
func CheckPlace(ctx context.Context, db kv.Reader, index, count int) (placed bool, _ error) {
	values, err := db.Get(ctx, in(tableHeader))
	if err != nil || len(values[0]) == 0 {
		return false, err
	}
	made := header{Place: shardPlace{Count: 1}}
	if version := values[0][0]; version > formatVersion {
		return true, nil // Open refuses it
	} else if version >= oldestInPlace {
		if made, err = decode[header](values[0]); err != nil {
			return false, err
		}
	}
	return true, shardPlace{uint8(index), uint8(count)}.check(made.Place)
}
