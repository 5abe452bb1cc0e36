//go:build unix

package steady

import (
	"os"

	"golang.org/x/sys/unix"
)

// touchedAt returns the time of the file's last change, which no program can set back.
func touchedAt(file *os.File) int64 {
	var stat unix.Stat_t
	_ = unix.Fstat(int(file.Fd()), &stat) // the caller's own Stat reports a failure
	return stat.Ctim.Nano()
}
