package proof

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lanternpost/internal/base/config"
)

// AnchorName is a file that says which file it is. It is never rewritten, so only a copy of it says something else.
const AnchorName = "ANCHOR"

const anchorText = "inode %d, born %d\n"

// identity tells a file from its copies. A part that the system does not give is zero.
type identity struct {
	inode uint64
	born  int64
}

// differs goes by the birth time where there is one, since some file systems number their files anew at each mount.
func (a identity) differs(b identity) bool {
	if a.born != 0 && b.born != 0 {
		return a.born != b.born
	}
	return a.inode != b.inode
}

// IsCopy reports whether a folder has been copied since its last Anchor. One that has no whole anchor is not known to be a copy.
func IsCopy(dir string) (bool, error) {
	copied, _, err := readAnchor(filepath.Join(dir, AnchorName))
	return copied, err
}

func readAnchor(path string) (copied, whole bool, _ error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, false, nil
	} else if err != nil {
		return false, false, err
	}
	var noted identity
	_, _ = fmt.Sscanf(string(text), anchorText, &noted.inode, &noted.born)
	if string(text) != fmt.Sprintf(anchorText, noted.inode, noted.born) {
		return false, false, nil
	}
	found, err := identify(path)
	return err == nil && noted.differs(found), true, err
}

// Anchor makes a folder count as the original. It changes nothing if that is so already.
func Anchor(dir string) error {
	path := filepath.Join(dir, AnchorName)
	if copied, whole, err := readAnchor(path); err != nil || whole && !copied {
		return err
	}
	if err := os.RemoveAll(path); err != nil { // a copy that is made of hard links shares the file with its original
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	own, err := identify(path)
	if err == nil {
		_, err = fmt.Fprintf(file, anchorText, own.inode, own.born)
	}
	return errors.Join(err, file.Sync(), file.Close(), config.SyncDir(dir))
}
