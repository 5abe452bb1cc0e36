package folder

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/message"
)

func pathOf(into, prefix, name string) string {
	path := filepath.Join(into, inert.FileName(prefix, name))
	if strings.HasSuffix(path, partSuffix) {
		path += "_" // or it would pass for one that is not whole
	}
	return path
}

// SaveEnvelope is Save for a sealed file, under a name that cannot pass for a reply's own.
func (f *Folder) SaveEnvelope(id message.Hash, size int64, fetch Fetch) (string, error) {
	return Save(f.path, "unopened-"+f.prefixOf(id), "sealed", size, fetch)
}

// SaveOpened saves what an envelope holds, which gets its name only if content ends well. It leaves an earlier run's copy alone.
func (f *Folder) SaveOpened(id message.Hash, name string, content io.Reader) (path string, err error) {
	path = pathOf(f.path, f.prefixOf(id), name)
	// An earlier release took the name with an empty file, and may have been killed then.
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		if err := os.Remove(path); err != nil {
			return path, err
		}
	}
	if isFile(path) {
		_, err = io.Copy(io.Discard, content)
		err = cmp.Or(err, config.EraseUnfinished(path), config.SyncDir(f.path))
	} else if err = config.CopyNew(path, content, 0o600); errors.Is(err, fs.ErrExist) {
		err = inTheWay(path)
	}
	return path, err
}
