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

func (a archive) get(epoch uint64) (directory.Signed, error) {
	data, err := os.ReadFile(a.path(epoch))
	if err != nil {
		return directory.Signed{}, err
	}
	return directory.DecodeSigned(data)
}

// newestHeader returns nil if there is none that can be read.
func (a archive) newestHeader() []byte {
	files, _ := os.ReadDir(string(a))
	var newest uint64
	for _, file := range files {
		epoch, _ := strconv.ParseUint(file.Name(), 10, 64)
		newest = max(newest, epoch)
	}
	signed, err := a.get(newest)
	if err != nil {
		return nil
	}
	return signed.Header.Encode()
}

// Archived reads from an authority's disk the consensus that it serves for an epoch.
func (c Config) Archived(epoch uint64) (directory.Signed, error) { return c.archive().get(epoch) }
