package postgres

import (
	"context"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/crypto/chacha20poly1305"
)

// sealVersion starts every sealed value. It is the store's first format with seals, which is how
// a program that knows only the earlier ones reads it, so such a program refuses the database.
const sealVersion = 3

var errSeal = errors.New("the database was sealed under another key, or has been changed by hand: " +
	"every inbox process needs a whole copy of the same folder, with its store.key and no other")

// keyID names a row key. The inbox's own key has the zero ID.
type keyID [8]byte

// A sealed value is sealVersion, a keyID, a nonce and the ciphertext.
const (
	nonceAt    = 1 + len(keyID{})
	sealHeader = nonceAt + chacha20poly1305.NonceSizeX
)

// sealer keeps values and news from the database, with XChaCha20-Poly1305. Its nonces are long
// enough to be random. A value is bound to its key, so that it cannot be moved to another.
type sealer struct {
	id   keyID
	aead cipher.AEAD
}

func newSealer(id keyID, key [32]byte) sealer {
	aead, _ := chacha20poly1305.NewX(key[:]) // the length is right
	return sealer{id, aead}
}

func (s sealer) seal(key, value []byte) []byte {
	sealed := make([]byte, sealHeader, sealHeader+len(value)+s.aead.Overhead())
	sealed[0] = sealVersion
	copy(sealed[1:], s.id[:])
	rand.Read(sealed[nonceAt:])
	return s.aead.Seal(sealed, sealed[nonceAt:], value, key)
}

// open returns a value that is not nil, in the memory of the sealed one.
func (s sealer) open(key, sealed []byte) ([]byte, error) {
	if len(sealed) < sealHeader || sealed[0] != sealVersion {
		return nil, errSeal
	}
	value, err := s.aead.Open(sealed[sealHeader:sealHeader], sealed[nonceAt:sealHeader], sealed[sealHeader:], key)
	if err != nil {
		return nil, errSeal
	}
	return slices.Clip(value), nil
}

// idAt returns the keyID that starts at an offset, padded with zeros if it is cut short.
func idAt(value []byte, offset int) (id keyID) {
	copy(id[:], value[min(offset, len(value)):])
	return id
}

// keyring holds the keys of the rows. They are random, and are stored under the inbox's own key, so
// that they can be erased: see RenewKey.
type keyring struct {
	own   sealer
	known atomic.Pointer[map[keyID]sealer] // as last read
}

func newKeyring(key [32]byte) *keyring {
	r := &keyring{own: newSealer(keyID{}, key)}
	r.known.Store(new(map[keyID]sealer))
	return r
}

func (r *keyring) lookUp(id keyID) (_ sealer, found bool) {
	s, found := (*r.known.Load())[id]
	return s, found
}

// find reads the stored keys if it does not know one.
func (r *keyring) find(ctx context.Context, from querier, id keyID) (sealer, error) {
	if s, found := r.lookUp(id); found {
		return s, nil
	}
	stored := map[keyID]sealer{}
	var name, sealed []byte
	rows, _ := from.Query(ctx, "select id, sealed from lanternpost_keys") // its error comes with the rows
	if _, err := pgx.ForEachRow(rows, []any{&name, &sealed}, func() error {
		// One that does not open matters only to the rows under it. A restore can leave one from another inbox.
		if key, err := r.own.open(name, sealed); err == nil {
			stored[idAt(name, 0)] = newSealer(idAt(name, 0), [32]byte(key))
		}
		return nil
	}); err != nil {
		return sealer{}, unavailable(err)
	}
	r.known.Store(&stored)
	if s, found := stored[id]; found {
		return s, nil
	}
	return sealer{}, errSeal
}

// queueNewKey adds what makes a fresh key the one that rows are sealed under.
func (r *keyring) queueNewKey(batch *pgx.Batch) sealer {
	var id keyID
	var key [32]byte
	rand.Read(id[:])
	rand.Read(key[:])
	batch.Queue("insert into lanternpost_keys values ($1, $2, now())", id[:], r.own.seal(id[:], key[:]))
	batch.Queue(writeRows, [][]byte{{0xff}}, [][]byte{id[:]}, nil)
	return newSealer(id, key)
}
