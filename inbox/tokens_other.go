//go:build !linux

package inbox

import "lanternpost/internal/base/keys"

// tokenDir knows of no folder in memory, so every start waits for both other replicas.
func (Config) tokenDir(*keys.Identity, int) (string, error) { return "", nil }
