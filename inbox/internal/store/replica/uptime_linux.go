package replica

import (
	"time"

	"golang.org/x/sys/unix"
)

// Uptime reads the clock that no time server steers.
func (world) Uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &now) // or else it is unknown
	return time.Duration(now.Nano())
}
