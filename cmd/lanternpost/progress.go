package main

import (
	"fmt"
	"os"
	"time"

	"lanternpost/internal/base/inert"
)

// reporter returns what takes a file's progress. Of a large one, it shows how far that has got.
func (l *line) reporter(name string, size int64) func(done int64) {
	meter := progress{name: inert.Name(name), size: size, terminal: size > smallFile && isTerminal(os.Stderr)}
	return func(done int64) {
		if l.patience.moved(); size > smallFile {
			meter.show(done, time.Now())
		}
	}
}

// progress shows how much of a file is saved: in place on a terminal, and
// otherwise as a line now and then.
type progress struct {
	name     string
	size     int64
	terminal bool

	start, shown time.Time
	atStart      int64
}

func (p *progress) show(saved int64, now time.Time) {
	interval := 2 * time.Second
	if p.terminal {
		interval = 200 * time.Millisecond
	}
	if now.Sub(p.shown) < interval {
		return
	}
	line := fmt.Sprintf("%.20s: %d%%, %s of %s", p.name, 100*saved/max(p.size, 1), showSize(saved), showSize(p.size))
	p.shown = now
	if p.start.IsZero() || saved < p.atStart {
		p.start, p.atStart = now, saved
	} else if rate := float64(saved-p.atStart) / now.Sub(p.start).Seconds(); rate > 0 {
		line += fmt.Sprintf(", %s/s, %v left", showSize(int64(rate)), time.Duration(float64(p.size-saved)/rate)*time.Second)
	}
	clearProgress()
	if !p.terminal {
		line += "\n"
	}
	fmt.Fprint(os.Stderr, line)
}

func clearProgress() {
	if isTerminal(os.Stderr) {
		fmt.Fprint(os.Stderr, "\r\x1b[K")
	}
}
