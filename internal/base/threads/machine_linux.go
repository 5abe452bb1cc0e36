package threads

import (
	"bytes"
	"strconv"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	cpuPeriod = 500 * time.Millisecond
	fullUse   = 0.8
	// statBytes holds the lines of some 200 CPUs, which then stand for all.
	statBytes = 16 << 10
)

// Machine follows how busy the CPUs are that this process may run on. A reader's own wait for one
// would not tell: the kernel serves a process that has slept at once, and starves the busiest.
type Machine struct {
	text              [statBytes]byte
	readAt            time.Time
	idle, stolen, all uint64 // ticks
	share             float64
	full              bool
}

// Full reports whether the CPUs had little time to spare when Busy last looked.
func (u *Machine) Full() bool { return u.full }

// Busy returns the share of the last period that the CPUs were at work. It is zero if the system does not say.
func (u *Machine) Busy(now time.Time) float64 {
	if now.Sub(u.readAt) < cpuPeriod {
		return u.share
	}
	u.readAt = now
	n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(procStat()), uintptr(unsafe.Pointer(&u.text)), statBytes, 0, 0, 0)
	if errno != 0 {
		return 0
	}
	var ours unix.CPUSet
	_ = unix.SchedGetaffinity(0, &ours) // fails only for another process
	if idle, stolen, all := cpuTicks(u.text[:n], ours.IsSet); all > u.all && idle >= u.idle {
		given := float64(all-u.all) - (float64(stolen) - float64(u.stolen)) // what a host takes is a pause, and no work
		u.full = float64(idle-u.idle) < (1-fullUse)*given
		u.share, u.idle, u.stolen, u.all = 1-float64(idle-u.idle)/float64(all-u.all), idle, stolen, all
	}
	return u.share
}

// procStat returns a descriptor that stays open, since opening a file wakes the runtime's monitor.
var procStat = sync.OnceValue(func() int {
	fd, _ := unix.Open("/proc/stat", unix.O_RDONLY|unix.O_CLOEXEC, 0) // without it, reads fail
	return fd
})

// cpuTicks adds up some CPUs' lines of /proc/stat.
func cpuTicks(stat []byte, counts func(cpu int) bool) (idle, stolen, all uint64) {
	const idleField, waitingField, stolenField = 4, 5, 8
	for line := range bytes.Lines(stat) {
		name, fields, _ := bytes.Cut(line, []byte(" "))
		number, isCPU := bytes.CutPrefix(name, []byte("cpu"))
		if !isCPU || line[len(line)-1] != '\n' {
			break
		}
		if cpu, err := strconv.Atoi(string(number)); err != nil || cpu < 0 || !counts(cpu) {
			continue
		}
		i := 0
		for field := range bytes.FieldsSeq(fields) {
			if i++; i > stolenField {
				break
			}
			ticks, _ := strconv.ParseUint(string(field), 10, 64)
			if all += ticks; i == idleField || i == waitingField {
				idle += ticks
			} else if i == stolenField {
				stolen += ticks
			}
		}
	}
	return idle, stolen, all
}
