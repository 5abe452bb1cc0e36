package inbox

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

// maxSuccession is how many certificates fit in a handshake. Each has 183 bytes, and crypto/tls takes 256 KiB.
const maxSuccession = 1400

// succession returns the certificates by which earlier keys have handed over to key, newest first.
func (c Config) succession(key keys.ID) (chain [][]byte, _ error) {
	path := filepath.Join(c.Dir, successionFile)
	text, err := config.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	damaged := fmt.Errorf("%s is damaged; restore it from a backup, or sources that know an earlier key are shut out", path)
	block, unread := pem.Decode([]byte(text))
	if block == nil {
		return nil, damaged
	}
	for ; block != nil; block, unread = pem.Decode(unread) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, damaged
		}
		// A rotation that was interrupted leaves a certificate for a key that was never used.
		if len(chain) > 0 || message.KeyOf(certificate) == key {
			chain = append(chain, block.Bytes)
		}
	}
	return chain, nil
}

// Succession returns the certificates by which the inbox's earlier keys have handed over to its present one, newest first.
func (c Config) Succession() ([][]byte, error) {
	identity, _, err := c.identity()
	if err != nil {
		return nil, err
	}
	return c.succession(identity.ID())
}

func (c Config) server(identity *keys.Identity, now func() time.Time) (*message.Server, error) {
	chain, err := c.succession(identity.ID())
	if err != nil {
		return nil, err
	}
	if len(chain) > maxSuccession {
		c.Logger.Warn("a handshake has no room for all of "+successionFile+", so sources that know only its oldest keys need the new address", "room", maxSuccession)
		chain = chain[:maxSuccession]
	}
	return message.NewServer(identity, now, chain...)
}

// RotateKey gives the inbox in dir a new key, which the old one vouches for, and deletes
// the old one. It returns the new address. From the inbox's next start, every stream moves
// to the new key as it connects, and the old address still works. Backups of dir are then
// out of date, and the inbox's other machines need its store.key, succession.pem and identity.key.
func RotateKey(dir string) (address string, _ error) {
	c, err := LoadConfig(filepath.Join(dir, ConfigFile))
	if err != nil {
		return "", err
	}
	keyPath, err := config.Target(filepath.Join(dir, keyFile))
	if err != nil {
		return "", err
	}
	// The new key's file is also the lock against a second rotation.
	next, nextPath := keys.Generate(), keyPath+".next"
	if err := next.Save(nextPath); errors.Is(err, fs.ErrExist) {
		return "", fmt.Errorf("another rotation is running, or was interrupted: if so, delete %s", nextPath)
	} else if err != nil {
		return "", err
	}
	if err = c.handOver(next.ID()); err == nil {
		err = c.eraseEarlierRotations(nextPath)
	}
	if err != nil {
		return "", errors.Join(err, config.Erase(nextPath))
	}
	if err := config.MoveSecret(nextPath, keyPath); err != nil {
		return "", err
	}
	return c.SourceAddress()
}

// eraseEarlierRotations erases the keys that killed ones were writing. It must follow handOver,
// since only once store.key exists can no starting inbox be about to give that name to such a file.
func (c Config) eraseEarlierRotations(nextPath string) error {
	succession, err := config.Target(filepath.Join(c.Dir, successionFile))
	if err != nil {
		return err
	}
	return errors.Join(config.WipeLeftovers(nextPath), config.WipeLeftovers(filepath.Join(c.Dir, storeKeyFile)), config.WipeLeftovers(succession))
}

// handOver records that the present key vouches for the next.
func (c Config) handOver(next keys.ID) error {
	old, _, err := c.identity()
	if err != nil {
		return err
	}
	chain, chainErr := c.succession(old.ID())
	if len(chain) >= maxSuccession {
		return fmt.Errorf("a handshake has room for only %d changes of key; delete the last certificates from %s, which shuts out sources that know only the oldest keys",
			maxSuccession, filepath.Join(c.Dir, successionFile))
	}
	certificate, err := message.Endorse(old, next)
	if err := errors.Join(chainErr, err, c.keepStoreKey(old)); err != nil {
		return err
	}
	var text []byte
	for _, certificate := range append([][]byte{certificate}, chain...) {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	return config.WriteAtomic(filepath.Join(c.Dir, successionFile), text, 0o600)
}
