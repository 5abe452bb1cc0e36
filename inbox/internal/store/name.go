package store

import (
	"encoding/binary"

	"lanternpost/internal/base/crypt"
)

// NameKey is that of the row which Name reads. A shard's first commit writes it.
func NameKey() []byte { return in(tableHeader) }

// Name returns a number that all copies of a shard have, and no other shard. It is 0 if the row is missing or unreadable.
func Name(row []byte) uint64 {
	found, err := decode[header](row)
	if len(row) == 0 || err != nil {
		return 0
	}
	name := crypt.Secret(found.Secret).Derive("lanternpost store name 1")
	return binary.BigEndian.Uint64(name[:]) | 1
}
