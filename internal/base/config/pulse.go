package config

import (
	"os"
	"time"
)

// A beat sets the time of a lock's file to one of pulseSteps long ago. So it dates nothing, and a lock
// that only changes hands does not pass for one.
const (
	pulseStep  = 2 * time.Second // the coarsest that a file system keeps
	pulseSteps = 1000
)

var pulseEpoch = time.Date(1990, time.January, 1, 0, 0, 0, 0, time.UTC)

// Pulse lets the holder of a Lock show those who wait that it is making progress. If it fails, they only give up sooner.
type Pulse struct {
	file  string
	beats int
	heard time.Time
}

// PulseOf returns the pulse of the lock of that name for path.
func PulseOf(path, name string) *Pulse {
	target, _ := Target(path) // Lock reports it
	p := &Pulse{file: lockPath(target, name)}
	p.Heard()
	return p
}

// Beat is for the holder.
func (p *Pulse) Beat() {
	p.beats = (p.beats + 1) % pulseSteps
	_ = os.Chtimes(p.file, time.Time{}, pulseEpoch.Add(time.Duration(p.beats)*pulseStep))
}

// Heard reports whether there has been a beat since the last call.
func (p *Pulse) Heard() bool {
	info, err := os.Stat(p.file)
	if err != nil || info.ModTime().Equal(p.heard) {
		return false
	}
	p.heard = info.ModTime()
	return p.heard.Before(pulseEpoch.Add(pulseSteps * pulseStep))
}
