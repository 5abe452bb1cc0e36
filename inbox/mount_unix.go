//go:build unix

package inbox

import "syscall"

// areApart reports whether two paths are known to be on different file systems.
func areApart(one, other string) bool {
	var a, b syscall.Stat_t
	return syscall.Stat(one, &a) == nil && syscall.Stat(other, &b) == nil && a.Dev != b.Dev
}

// depthOnOwnDisk returns how far a folder, or the one that it links to, lies below the top of its file system.
// own is set if it is that top, or if home is on another.
func depthOnOwnDisk(dir, home string) (depth int, own bool) {
	var here, other syscall.Stat_t
	if syscall.Stat(dir, &here) != nil {
		return 0, false
	}
	own = syscall.Stat(home, &other) == nil && other.Dev != here.Dev
	for ; ; depth, here = depth+1, other {
		if dir += "/.."; syscall.Stat(dir, &other) != nil {
			return depth, own
		} else if other.Dev != here.Dev {
			return depth, own || depth == 0
		} else if other.Ino == here.Ino { // the root is its own parent
			return depth, own
		}
	}
}
