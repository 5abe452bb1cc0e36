package console

import (
	"errors"
	"os"
)

// SyncOutput returns once what was printed is on disk, wherever the output or the warnings go to a file.
func SyncOutput() error { return errors.Join(syncIfFile(os.Stdout), syncIfFile(os.Stderr)) }

func syncIfFile(output *os.File) error {
	if info, err := output.Stat(); err == nil && info.Mode().IsRegular() {
		return output.Sync()
	}
	return nil
}
