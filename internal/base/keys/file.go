package keys

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"strings"

	"lanternpost/internal/base/config"
)

// fileTag starts a key file. The file is one line, so that it is easy to back
// up: the tag, the seed, and the ID, which shows any damage to the seed.
const fileTag = "lanternpost-private-key-v1"

// Load reads the identity that Save wrote. A missing file is fs.ErrNotExist.
func Load(path string) (*Identity, error) {
	text, err := config.ReadSecret(path)
	if err != nil {
		return nil, err
	}
	identity := parseFile(text)
	if identity == nil {
		return nil, fmt.Errorf("%s: not a %s file, or damaged; restore it from a backup", path, fileTag)
	}
	return identity, nil
}

func parseFile(text string) *Identity {
	fields := strings.Fields(strings.ToLower(text))
	if len(fields) != 3 || fields[0] != fileTag {
		return nil
	}
	seed, err := hex.DecodeString(fields[1])
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil
	}
	identity := FromSeed([ed25519.SeedSize]byte(seed))
	if identity.ID().String() != fields[2] {
		return nil
	}
	return identity
}

// Save writes the identity to a new file that only its owner can read. It never
// replaces a file: that fails with fs.ErrExist.
func (i *Identity) Save(path string) error {
	return config.WriteNew(path, fmt.Appendf(nil, "%s %x %s\n", fileTag, i.private.Seed(), i.ID()), 0o600)
}
