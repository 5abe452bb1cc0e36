package authority

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/proof"
)

// epochNotes keep the newest epoch that this authority has agreed to, outside its folder. A disk that ends before it has gone back.
// Notes that match the disk are no proof, since the key may have run on another machine meanwhile.
type epochNotes struct {
	files []*proof.File
	epoch atomic.Uint64
	found bool // at the start, one named an epoch
}

// NotePaths returns where an authority notes its epoch: in memory, which outlasts a disk's return to
// a snapshot, and in the user's settings, which outlast a reboot. It leaves out one that this machine lacks.
func (c Config) NotePaths(key keys.ID) (paths []string) {
	dir, _ := filepath.Abs(c.StateDir) // which fails only if the state cannot be opened either
	digest := sha256.Sum256(append(key[:], dir...))
	name := fmt.Sprintf("lanternpost-%x", digest[:8])
	if memory, err := proof.MemoryDir(name); err == nil {
		paths = append(paths, filepath.Join(memory, "epoch"))
	}
	if settings, err := os.UserConfigDir(); err == nil {
		paths = append(paths, filepath.Join(settings, "lanternpost-authority", name+".epoch"))
	}
	return paths
}

// open does without a note that it cannot have, since a lack of evidence must not stop an authority.
func (n *epochNotes) open(paths []string, logger *slog.Logger) {
	for _, path := range paths {
		file, err := proof.Open(path)
		if err != nil {
			logger.Info("cannot keep a note outside the authority's folder, so only others may be able to tell if that goes back", "error", err)
		}
		var noted uint64
		if n.files = append(n.files, file); file.Load(&noted) {
			n.epoch.Store(max(noted, n.epoch.Load()))
		}
	}
	n.found = n.epoch.Load() > 0
}

// raise follows the sync of the checkpoint that holds epoch.
func (n *epochNotes) raise(epoch uint64) {
	if epoch < n.epoch.Load() {
		return
	}
	n.epoch.Store(epoch)
	for _, file := range n.files {
		_ = file.Save(epoch) // a note that lags stops nothing
	}
}

func (n *epochNotes) close() (err error) {
	for _, file := range n.files {
		err = errors.Join(err, file.Close())
	}
	return err
}
