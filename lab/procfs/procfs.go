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
type Ticks struct{ Busy, Stolen, Total float64 }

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
			t = Ticks{t.Busy + used, t.Stolen + stolen, t.Total + used + idle + ioWait}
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
