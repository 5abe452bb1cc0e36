package replica

import (
	"time"

	"golang.org/x/sys/unix"
)

// Uptime also counts the time for which the machine was suspended.
func (world) Uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // every Linux that Go runs on has it
	return time.Duration(now.Nano())
}
