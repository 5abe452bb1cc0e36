package inbox

import (
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store/postgres"
	"lanternpost/internal/base/keys"
)

const (
	// storeKeyFile keeps the key that opens a PostgreSQL store, whatever becomes of the identity that it came from.
	storeKeyFile = "store.key"
	// The rows have a key of their own, which is replaced at this age.
	keyLifetime      = 24 * time.Hour
	keyCheckInterval = time.Minute
)

// storeKey returns the key that opens a PostgreSQL store. It comes from the inbox's first
// identity, so that every process has it without its ever passing through the database.
func (c Config) storeKey(identity *keys.Identity) ([32]byte, error) {
	kept, err := keys.Load(filepath.Join(c.Dir, storeKeyFile))
	if err == nil {
		return [32]byte(kept.Ed25519().Seed()), nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return [32]byte{}, err
	}
	return deriveStoreKey(identity)
}

// isFirstIdentity reports whether the store's key was made from an identity.
func (c Config) isFirstIdentity(identity *keys.Identity) bool {
	kept, unread := c.storeKey(identity)
	derived, err := deriveStoreKey(identity)
	return unread == nil && err == nil && kept == derived
}

func deriveStoreKey(identity *keys.Identity) ([32]byte, error) {
	key, err := hkdf.Key(sha256.New, identity.Ed25519().Seed(), nil, "lanternpost store key 1", 32)
	if err != nil {
		return [32]byte{}, err
	}
	return [32]byte(key), nil
}

// keepStoreKey saves the store's key, unless it is saved already.
func (c Config) keepStoreKey(identity *keys.Identity) error {
	key, err := c.storeKey(identity)
	if err == nil {
		err = keys.FromSeed(key).Save(filepath.Join(c.Dir, storeKeyFile))
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// renewKeys bounds how long a PostgreSQL server can read what was deleted, even with the inbox's folder.
func (in *Inbox) renewKeys(db *postgres.DB) {
	for pause.For(in.ctx, keyCheckInterval) {
		if err := db.RenewKey(in.ctx, keyLifetime); err != nil && in.ctx.Err() == nil {
			in.logger.Warn("could not replace the key of the database's rows, or erase what is old", "error", err)
		}
	}
}
