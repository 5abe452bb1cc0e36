package authority

import (
	"os"
	"path/filepath"
	"strconv"

	"lanternpost/internal/base/config"
	"lanternpost/internal/directory"
)

// archivedEpochs is how many past documents an authority serves.
const archivedEpochs = 96

// archive is a folder of signed documents, named by epoch.
type archive string

func (c Config) archive() archive { return archive(filepath.Join(c.StateDir, "epochs")) }

func (a archive) path(epoch uint64) string {
	return filepath.Join(string(a), strconv.FormatUint(epoch, 10))
}

func (a archive) put(signed directory.Signed) error {
	newest := signed.Document.Epoch
	if err := config.WriteAtomic(a.path(newest), signed.Encode(), 0o644); err != nil {
		return err
	}
	files, err := os.ReadDir(string(a))
	for _, file := range files {
		if epoch, _ := strconv.ParseUint(file.Name(), 10, 64); epoch+archivedEpochs <= newest {
			_ = os.Remove(filepath.Join(string(a), file.Name()))
		}
	}
	return err
}
