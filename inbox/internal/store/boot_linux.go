package store

import (
	"crypto/sha256"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// bootID changes whenever the machine starts.
func bootID() (_ [16]byte, known bool) {
	name, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	digest := sha256.Sum256(name)
	return [16]byte(digest[:]), err == nil
}

// sinceBoot counts through sleep too.
func sinceBoot() time.Duration {
	var up unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) // every kernel that Go runs on has it
	return time.Duration(up.Nano())
}

// synchronised only reads. Under a filter of system calls it does not ask, since systemd's kills a process for that.
func synchronised() bool {
	if filter, _ := unix.PrctlRetInt(unix.PR_GET_SECCOMP, 0, 0, 0, 0); filter != 0 {
		return false
	}
	var clock unix.Timex
	state, err := unix.Adjtimex(&clock)
	return err == nil && state != unix.TIME_ERROR && time.Duration(clock.Maxerror)*time.Microsecond < leastJump
}
