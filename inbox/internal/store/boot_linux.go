package store

import (
	"crypto/sha256"
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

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

// synchronised only reads. It does not ask under a filter of system calls that would kill the process for that, as systemd's does.
func synchronised() bool {
	if filter, _ := unix.PrctlRetInt(unix.PR_GET_SECCOMP, 0, 0, 0, 0); filter != 0 && !survivesAsking() {
		return false
	}
	var clock unix.Timex
	state, err := unix.Adjtimex(&clock)
	return err == nil && state != unix.TIME_ERROR && time.Duration(clock.Maxerror)*time.Microsecond < leastJump
}

// survivesAsking has a copy of the process ask first, since a filter cannot be read.
var survivesAsking = sync.OnceValue(func() bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, before unix.Sigset_t
	for i := range all.Val {
		all.Val[i]--
	}
	if unix.PthreadSigmask(unix.SIG_SETMASK, &all, &before) != nil { // the copy must run no handler
		return false
	}
	child, errno := askInACopy(new(unix.Timex))
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil) // as it has just worked
	if errno != 0 {
		return false
	}
	for {
		var status unix.WaitStatus
		if _, err := unix.Wait4(int(child), &status, unix.WALL, nil); !errors.Is(err, unix.EINTR) {
			return err == nil && status.Exited() && status.ExitStatus() == 0
		}
	}
})

// askInACopy forks. The copy has no Go runtime, so it makes only raw calls. It dumps no core, which
// would hold the keys, and its end sends no signal.
//
//go:nosplit
//go:norace
func askInACopy(clock *unix.Timex) (child uintptr, errno syscall.Errno) {
	if child, _, errno = syscall.RawSyscall6(unix.SYS_CLONE, 0, 0, 0, 0, 0, 0); child != 0 || errno != 0 {
		return child, errno
	}
	if _, _, errno = syscall.RawSyscall6(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0, 0, 0, 0, 0); errno == 0 {
		_, _, _ = syscall.RawSyscall6(unix.SYS_ADJTIMEX, uintptr(unsafe.Pointer(clock)), 0, 0, 0, 0, 0) // an error does no harm
	}
	for {
		_, _, _ = syscall.RawSyscall6(unix.SYS_EXIT_GROUP, uintptr(errno), 0, 0, 0, 0, 0)
	}
}
