package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"lanternpost/inbox/internal/pause"
)

const (
	// probeName is beside the rosters for a moment.
	probeName = "probe"
	// A probe vouches for a disk for probeLife, and counts as failed once it has taken that long.
	probeLife = 2 * time.Second
)

// measurement is a disk and the replicas on it, at one time.
type measurement struct {
	used, total uint64
	copies      map[int]int64
}

// measureDisk has a goroutine of its own, since a disk may hang. It reads the replicas first, so that no growth goes uncounted.
func (h *Host) measureDisk(ctx context.Context) {
	for again, c := true, h.config; again; again = pause.For(ctx, surveyTime) {
		copies := map[int]int64{}
		for _, g := range h.running() {
			copies[g.number] = g.status.Load().bytes
		}
		if usage, err := c.Files.GetDiskUsage(c.Files.PathDir(c.Rosters)); err == nil {
			h.disk.Store(&measurement{usage.TotalBytes - min(usage.AvailBytes, usage.TotalBytes), usage.TotalBytes, copies})
		}
	}
}

// prober tries a disk before it is given a copy. Answering needs no disk, so nothing else shows that one has died.
type prober struct {
	wanted chan struct{}
	last   atomic.Pointer[probe]
}

type probe struct {
	at              time.Time // its start, or once it has passed its end
	passed, failing bool
}

// isFailing stays true until a probe passes.
func (p *prober) isFailing() bool {
	last := p.last.Load()
	return last != nil && !last.passed && (last.failing || time.Since(last.at) > probeLife)
}

func (p *prober) vouches() bool {
	last := p.last.Load()
	return last != nil && last.passed && time.Since(last.at) < probeLife
}

// hasPassed reports whether a probe has just passed, and otherwise asks for one.
func (p *prober) hasPassed() bool {
	if p.vouches() {
		return true
	}
	select {
	case p.wanted <- struct{}{}:
	default:
	}
	return false
}

func (h *Host) probeDisk(ctx context.Context) {
	p, files := &h.prober, h.config.Files
	path := files.PathJoin(files.PathDir(h.config.Rosters), probeName)
	for again := (<-chan time.Time)(nil); ; {
		select {
		case <-p.wanted:
			if p.vouches() { // it was asked for while the last one ran
				continue
			}
		case <-again:
		case <-ctx.Done():
			return
		}
		p.last.Store(&probe{at: time.Now(), failing: p.isFailing()})
		err := errors.Join(replaceFile(files, path, []byte(probeName)), files.RemoveAll(path))
		if again = nil; err != nil {
			again = time.After(fullPause)
		}
		p.last.Store(&probe{at: time.Now(), passed: err == nil, failing: err != nil})
	}
}
