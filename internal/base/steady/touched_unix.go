//go:build unix

package steady

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// inodeOf returns the file's device and its number there.
func inodeOf(info fs.FileInfo) string {
	stat, ok := info.Sys().(*syscall.Stat_t)
	if !ok || stat.Ino == 0 {
		return ""
	}
	return fmt.Sprintf("%d %d", stat.Dev, stat.Ino)
}

// touchedAt returns the time of the file's last change, which no program can set back.
func touchedAt(file *os.File) int64 {
	var stat unix.Stat_t
	_ = unix.Fstat(int(file.Fd()), &stat) // the caller's own Stat reports a failure
	return stat.Ctim.Nano()
}
