//go:build unix

package accept

import (
	"math"
	"syscall"
)

// Descriptors returns how many files the process may have open. Go has already
// raised the soft limit to the hard one.
func Descriptors() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}
