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
