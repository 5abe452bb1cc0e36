package relayd

import (
	"crypto/ecdh"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

const (
	// onionKeyLife, plus a few epochs, is how long a stolen disk can open the
	// builds that were recorded before the theft.
	onionKeyLife = 24 * time.Hour
	// onionKeyGrace is how many epochs a key outlives its last listing or
	// publication. It covers votes and builds in flight.
	onionKeyGrace = 3
	maxOnionKeys  = 4

	onionFileTag = "lanternpost-onion-keys-v1\n"
)

// onionKey's fields are stored in this order.
type onionKey struct {
	Secret [32]byte
	MadeAt int64 // Unix seconds of network time; 0 if that was unknown
	// NeededIn is the last epoch in which the key was listed or published.
	NeededIn uint64
}

func (k onionKey) public() [32]byte {
	private, _ := ecdh.X25519().NewPrivateKey(k.Secret[:]) // any 32 bytes will do
	return [32]byte(private.PublicKey().Bytes())
}

// onionKeys are the keys that builds may use, oldest first. The last is published.
type onionKeys []onionKey

// next returns the keys to hold while doc, which may be nil, is in force.
func (held onionKeys) next(doc *consensus.Document, id keys.ID, now time.Time, fresh [32]byte) onionKeys {
	ring := slices.Clone(held)
	if len(ring) == 0 {
		ring = onionKeys{{Secret: fresh}}
	}
	if doc == nil {
		return ring
	}
	newest := &ring[len(ring)-1]
	if newest.MadeAt == 0 || newest.MadeAt > now.Add(onionKeyLife).Unix() {
		newest.MadeAt = now.Unix()
	}
	listed := doc.Lookup(id)
	for i, key := range ring[:len(ring)-1] {
		if listed != nil && listed.OnionKey == key.public() {
			ring[i].NeededIn = doc.Epoch
		}
	}
	if now.Sub(time.Unix(newest.MadeAt, 0)) >= onionKeyLife && len(ring) < maxOnionKeys {
		newest.NeededIn = doc.Epoch
		ring = append(ring, onionKey{Secret: fresh, MadeAt: now.Unix()})
	}
	published := ring[len(ring)-1]
	return slices.DeleteFunc(ring, func(key onionKey) bool {
		return key != published && doc.Epoch > key.NeededIn+onionKeyGrace
	})
}

// acrossSkip keeps the numbers that doc has skipped after its parent from counting against a key's grace. Either may be nil.
func (held onionKeys) acrossSkip(last, doc *consensus.Document) onionKeys {
	ring := slices.Clone(held)
	if last != nil && doc != nil && doc.Epoch > last.Epoch+1 && doc.Parent == last.Hash() {
		for i := range ring {
			ring[i].NeededIn += doc.Epoch - last.Epoch - 1
		}
	}
	return ring
}

func (held onionKeys) secrets() [][32]byte {
	secrets := make([][32]byte, len(held))
	for i, key := range held {
		secrets[i] = key.Secret
	}
	return secrets
}

func freshSecret() (secret [32]byte) {
	rand.Read(secret[:])
	return secret
}

func loadOnionKeys(path string) (onionKeys, error) {
	data, err := config.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	ring := parseOnionKeys(data)
	if len(ring) == 0 {
		return nil, fmt.Errorf("%s is damaged or of another version; delete it to start with a new onion key", path)
	}
	return ring, nil
}

func parseOnionKeys(data []byte) onionKeys {
	size, keySize := len(data)-len(onionFileTag), binary.Size(onionKey{})
	if size < 0 || size%keySize != 0 || size/keySize > maxOnionKeys || string(data[:len(onionFileTag)]) != onionFileTag {
		return nil
	}
	ring := make(onionKeys, size/keySize)
	_, _ = binary.Decode(data[len(onionFileTag):], binary.BigEndian, ring) // the size is right
	return ring
}

// save replaces the file, and then overwrites the old one's contents, which
// erases dropped keys as far as the file system lets a program.
func (held onionKeys) save(path string) error {
	data, _ := binary.Append([]byte(onionFileTag), binary.BigEndian, held) // the type is of fixed size
	return config.WriteSecret(path, data)
}
