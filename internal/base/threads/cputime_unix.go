//go:build unix

package threads

import (
	"syscall"
	"time"
)

// CPUTime returns what the process has used, or 0 where that is unknown.
func CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
