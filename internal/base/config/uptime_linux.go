package config

import (
	"time"

	"golang.org/x/sys/unix"
)

// Booted returns when the machine started.
func Booted() time.Time {
	var up unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) // every Linux that Go runs on has it
	return time.Now().Add(-time.Duration(up.Nano()))
}
