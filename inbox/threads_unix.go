//go:build unix

package inbox

import (
	"runtime"
	"syscall"
	"time"

	"lanternpost/internal/base/threads"
)

// oneThreadLoad is the CPU use, in cores, below which the process keeps to one thread.
const oneThreadLoad = 0.6

func (in *Inbox) limitThreads() {
	threads.Allow(runtime.GOMAXPROCS(0))
	defer threads.Reduce(false)
	for ticks := time.Tick(limitInterval); ; {
		began, used := time.Now(), cpuTime()
		select {
		case <-ticks:
			threads.Reduce((cpuTime() - used).Seconds() < oneThreadLoad*time.Since(began).Seconds())
		case <-in.ctx.Done():
			return
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
