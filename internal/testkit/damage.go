package testkit

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
)

// Damage changes one bit of a file, where it first holds part.
func Damage(path string, part []byte) error {
	content, err := os.ReadFile(path)
	at := bytes.Index(content, part)
	if at < 0 {
		return cmp.Or(err, fmt.Errorf("%s does not hold what was to be damaged", path))
	}
	content[at] ^= 1
	return os.WriteFile(path, content, 0o600)
}
