//go:build !linux

package testkit

import "testing"

// QuietDir is t.TempDir, since only Linux has a folder in memory.
func QuietDir(t testing.TB) string { return t.TempDir() }
