package udp

import (
	"bufio"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const cpuPeriod = 400 * time.Millisecond

// cpuUse follows how busy the CPUs are that this process may run on. A reader's own wait for one
// would not tell: the kernel serves a process that has slept at once, and starves the busiest.
type cpuUse struct {
	readAt    time.Time
	idle, all uint64 // ticks
	share     float64
}

// busy returns the share of the last period that the CPUs were at work. It is zero if the system does not say.
func (u *cpuUse) busy(now time.Time) float64 {
	if now.Sub(u.readAt) < cpuPeriod {
		return u.share
	}
	u.readAt = now
	var ours unix.CPUSet
	file, err := os.Open("/proc/stat")
	if err != nil {
		return 0
	}
	defer file.Close()
	_ = unix.SchedGetaffinity(0, &ours) // fails only for another process
	if idle, all := cpuTicks(file, ours.IsSet); all > u.all && idle >= u.idle {
		u.share, u.idle, u.all = 1-float64(idle-u.idle)/float64(all-u.all), idle, all
	}
	return u.share
}

// cpuTicks adds up some CPUs' lines of /proc/stat.
func cpuTicks(stat io.Reader, counts func(cpu int) bool) (idle, all uint64) {
	const idleField, waitingField, stolenField = 4, 5, 8
	for lines := bufio.NewScanner(stat); lines.Scan() && strings.HasPrefix(lines.Text(), "cpu"); {
		fields := strings.Fields(lines.Text())
		cpu, err := strconv.Atoi(fields[0][len("cpu"):])
		if err != nil || cpu < 0 || !counts(cpu) {
			continue
		}
		for i, field := range fields[:min(len(fields), stolenField+1)] {
			ticks, _ := strconv.ParseUint(field, 10, 64)
			if all += ticks; i == idleField || i == waitingField {
				idle += ticks
			}
		}
	}
	return idle, all
}
