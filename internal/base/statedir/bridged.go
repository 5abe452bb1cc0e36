package statedir

import (
	"path/filepath"
	"slices"

	"lanternpost/internal/base/config"
)

// BridgedFile is an empty file by which the commands remember that a folder's user needs bridges.
const BridgedFile = "bridged"

// Bridged reports whether a folder has a BridgedFile, or may have.
func Bridged(dir string) bool { return !config.IsMissing(filepath.Join(dir, BridgedFile)) }

// BridgedBeside reports whether dir is a default folder, and another is Bridged.
func BridgedBeside(dir string) bool {
	others, err := otherDefaults(dir)
	return err != nil || slices.ContainsFunc(others, Bridged)
}

// AnyBridged reports whether a default folder is Bridged, or may be.
func AnyBridged() bool {
	root, err := defaultRoot()
	if err != nil { // so there is none
		return false
	}
	dirs, err := listDefaults(root)
	return err != nil || slices.ContainsFunc(dirs, Bridged)
}
