//go:build unix

package relayd

import (
	"math"
	"syscall"
)

// descriptorLimit is the soft limit, which Go has already raised to the hard one.
func descriptorLimit() int64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int64(min(limit.Cur, math.MaxInt32))
}
