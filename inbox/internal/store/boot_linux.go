package store

import (
	"time"

	"golang.org/x/sys/unix"

	"lanternpost/internal/base/config"
)

// bootID changes whenever the machine starts.
func bootID() (_ [16]byte, known bool) { return config.BootID() }

// sinceBoot counts through sleep too. Of the kernel's clocks, only the raw one keeps its rate whatever a time server says.
func sinceBoot() time.Duration {
	read := func(clock int32) time.Duration {
		var up unix.Timespec
		_ = unix.ClockGettime(clock, &up) // every kernel that Go runs on has these
		return time.Duration(up.Nano())
	}
	asleep := (read(unix.CLOCK_BOOTTIME) - read(unix.CLOCK_MONOTONIC)).Round(time.Second) // or a pause between the two could turn the sum back
	return read(unix.CLOCK_MONOTONIC_RAW) + asleep
}
