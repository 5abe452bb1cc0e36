package console

import "os"

// SyncOutput returns once what was printed is on disk, if the output is a file.
func SyncOutput() error {
	if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() {
		return os.Stdout.Sync()
	}
	return nil
}
