package sourcecmd

import (
	"fmt"
	"os"
	"sync"
	"time"

	"lanternpost"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/message"
)

// meter shows the progress of large files, which move one at a time. It is safe for concurrent use.
type meter struct {
	mu      sync.Mutex
	current *progress
}

func (m *meter) show(file lanternpost.Progress) {
	if file.Size <= message.SmallFile {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if name := inert.Name(file.Name); m.current == nil || m.current.name != name || m.current.size != file.Size {
		m.current = &progress{name: name, size: file.Size, terminal: console.IsTerminal(os.Stderr)}
	}
	m.current.show(file.Done, time.Now())
}

// clear makes way for other output.
func (m *meter) clear() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.current != nil {
		m.current = nil
		clearProgress()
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
	line := fmt.Sprintf("%.20s: %d%%, %s of %s", p.name, 100*saved/max(p.size, 1), console.Size(saved), console.Size(p.size))
	p.shown = now
	if p.start.IsZero() || saved < p.atStart {
		p.start, p.atStart = now, saved
	} else if rate := float64(saved-p.atStart) / now.Sub(p.start).Seconds(); rate > 0 {
		line += fmt.Sprintf(", %s/s, %v left", console.Size(int64(rate)), time.Duration(float64(p.size-saved)/rate)*time.Second)
	}
	clearProgress()
	if !p.terminal {
		line += "\n"
	}
	fmt.Fprint(os.Stderr, line)
}

func clearProgress() {
	if console.IsTerminal(os.Stderr) {
		fmt.Fprint(os.Stderr, "\r\x1b[K")
	}
}
