package inbox

import (
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"io/fs"
	"path/filepath"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
)

// storeKeyFile keeps the store's key, whatever becomes of the identity that it came from.
const storeKeyFile = "store.key"

// storeKey returns the key of the store's seals, which comes from the inbox's first identity.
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

func sealKeyOf(storeKey [32]byte) [32]byte {
	return crypt.Secret(storeKey).Derive("lanternpost file seals 1")
}
