package conversation

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lanternpost/internal/base/config"
)

// ErrAway is the ErrGone of a file that has gone along with its folder.
var ErrAway = fmt.Errorf("the conversation's folder is not there: put its disk back, and try again%.0w", ErrGone)

// Home is where a conversation's file was found. It tells a disk that is out from a file that is erased.
type Home struct {
	given, target string      // which differ for a link
	folder        fs.FileInfo // the target's, or nil if there was none
}

// Locate refuses a link that has led to a conversation and now leads to none, since an empty mount point looks like any folder.
func Locate(path string) (Home, error) {
	target, err := config.Target(path)
	if err != nil {
		return Home{}, err
	}
	h := Home{given: path, target: target}
	if h.folder, _ = os.Stat(filepath.Dir(target)); target != path && config.IsMissing(target) && !config.IsMissing(h.mark()) {
		return h, fmt.Errorf("%s is a link to a conversation that is not there: mount its disk, or if it is gone for good, remove %s", path, h.mark())
	}
	return h, nil
}

// IsAway reports whether the file is missing along with the folder that it was in.
func (h Home) IsAway() bool {
	now, _ := os.Stat(filepath.Dir(h.target))
	return h.folder != nil && config.IsMissing(h.target) && !os.SameFile(h.folder, now)
}

// mark is an empty file beside a link that has led to a conversation.
func (h Home) mark() string { return config.Hidden(h.given, "linked") }

func (h Home) markLink() {
	if h.target != h.given && config.IsMissing(h.mark()) {
		_ = config.WriteNew(h.mark(), nil, 0o600) // the link's folder need not be writable
	}
}

// unmarkIf has the mark go before the file is erased, so that no crash leaves it behind.
func (h Home) unmarkIf(erasing func() bool) func() bool {
	return func() bool {
		if !erasing() {
			return false
		}
		_ = os.Remove(h.mark()) // Locate names one that stays
		return true
	}
}
