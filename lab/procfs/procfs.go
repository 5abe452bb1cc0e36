// Package procfs reads what Linux's /proc says of CPU, memory and the network. Elsewhere all is zero.
package procfs

import (
	"fmt"
	"math/big"
	"os"
	"strconv"
	"strings"
)

// PeakRSS is the most memory that a process has held, in bytes.
func PeakRSS(processDir string) int64 {
	var kib int64
	_, value, _ := strings.Cut(Read(processDir+"/status"), "VmHWM:")
	_, _ = fmt.Sscan(value, &kib)
	return kib << 10
}

// Ticks is CPU time. Stolen is the part of Busy in which a virtual CPU had work, and waited for its host.
// Kernel is the part that the system took, and Disk is idle time in which a disk was awaited.
type Ticks struct{ Busy, Stolen, Kernel, Disk, Total float64 }

// Plus returns the sum of two readings.
func (t Ticks) Plus(u Ticks) Ticks {
	return Ticks{t.Busy + u.Busy, t.Stolen + u.Stolen, t.Kernel + u.Kernel, t.Disk + u.Disk, t.Total + u.Total}
}

// Since returns the time after an earlier reading.
func (t Ticks) Since(u Ticks) Ticks {
	return t.Plus(Ticks{-u.Busy, -u.Stolen, -u.Kernel, -u.Disk, -u.Total})
}

// Shares splits all of some CPUs' time.
type Shares struct {
	Programs float64 `json:"programs"`
	Kernel   float64 `json:"kernel"`
	Stolen   float64 `json:"stolen"`
	Disk     float64 `json:"waiting_for_disk"`
	Idle     float64 `json:"idle"`
}

// Shares returns the parts of Total.
func (t Ticks) Shares() Shares {
	total := max(t.Total, 1)
	return Shares{(t.Busy - t.Kernel - t.Stolen) / total, t.Kernel / total, t.Stolen / total, t.Disk / total, (t.Total - t.Busy - t.Disk) / total}
}

// SharesSince returns the shares of the time after an earlier reading.
func (t Ticks) SharesSince(before Ticks) (busy, stolen float64) {
	total := max(t.Total-before.Total, 1)
	return (t.Busy - before.Busy) / total, (t.Stolen - before.Stolen) / total
}

// MachineTicks sums /proc/stat over the CPUs in our affinity mask.
func MachineTicks() (t Ticks) {
	allowed := affinity()
	for line := range strings.Lines(Read("/proc/stat")) {
		var name string
		var user, nice, system, idle, ioWait, irq, softIRQ, stolen float64
		_, _ = fmt.Sscan(line, &name, &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &stolen)
		if cpu, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err == nil && allowed.Bit(cpu) == 1 {
			used := user + nice + system + irq + softIRQ + stolen
			t = t.Plus(Ticks{used, stolen, system + irq + softIRQ, ioWait, used + idle + ioWait})
		}
	}
	return t
}

// Read returns "" for a process that has just gone.
func Read(path string) string {
	text, _ := os.ReadFile(path)
	return string(text)
}

func affinity() *big.Int {
	var mask string
	_, value, _ := strings.Cut(Read("/proc/self/status"), "Cpus_allowed:")
	_, _ = fmt.Sscan(value, &mask)
	allowed := new(big.Int)
	allowed.SetString("0"+strings.ReplaceAll(mask, ",", ""), 16)
	return allowed
}
