//go:build unix

package inbox

import "syscall"

// isMountPoint reports whether a folder, or the one that it links to, is on another file system than its parent.
func isMountPoint(dir string) bool {
	var own, parent syscall.Stat_t
	return syscall.Stat(dir, &own) == nil && syscall.Stat(dir+"/..", &parent) == nil && own.Dev != parent.Dev
}
