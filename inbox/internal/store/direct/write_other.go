//go:build !linux

package direct

import "github.com/cockroachdb/pebble/v2/vfs"

// WriteAt goes through the cache here.
func WriteAt(file vfs.File, blocks []byte, offset int64) error {
	_, err := file.WriteAt(blocks, offset)
	return err
}
