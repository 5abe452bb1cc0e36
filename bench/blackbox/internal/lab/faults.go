//go:build linux

package lab

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/bench/blackbox/internal/record"
)

type fault string

const (
	kill     fault = "kill"
	stop     fault = "stop"
	pause    fault = "pause"
	cut      fault = "cut"
	restore  fault = "old disk"
	wipe     fault = "empty disk"
	failOver fault = "lost primary"
)

// Suffixes of a disk's copies, in the plan's folder.
const (
	oldDisk   = ".old"
	emptyDisk = ".empty"
)

// One authority's lost disk is within f. The next waits until that one has had time to catch up.
const authorityDiskGap = 25 * time.Second

type strike struct {
	fault     fault
	at, lasts time.Duration
}

func (f fault) losesDisk() bool { return f == restore || f == wipe }

// schedule draws every host's faults from the seed, so all machines have the same.
// For its first third it spares the ends of SOCKS connections, which then must not break.
func (p *Plan) schedule() map[*Host][]strike {
	rng := rand.New(rand.NewPCG(p.Seed, 0))
	spared := []Role{Entry, Exit, Proxy}
	exposed := []Role{Middle, Middle, Authority, Inbox, Source}
	if p.Postgres != "" {
		exposed = append(exposed, Database)
	}
	faults := []fault{kill, stop, pause, cut, restore, wipe}
	strikes := map[*Host][]strike{}
	free := map[*Host]time.Duration{}
	var authorityDiskDue time.Duration
	for at := time.Duration(0); at < p.For; at += time.Duration(rng.ExpFloat64() * float64(p.Gap)) {
		roles := exposed
		if at >= p.For/3 {
			roles = slices.Concat(exposed, spared)
		}
		hosts := With(p.Hosts, roles[rng.IntN(len(roles))])
		h := hosts[rng.IntN(len(hosts))]
		f := p.adapt(h, faults[rng.IntN(len(faults))])
		lasts := time.Duration(rng.Float64() * float64(5*time.Second))
		if rng.IntN(12) == 0 {
			lasts *= 8 // long enough to be delisted, and for a client to give up
		}
		if at < free[h] {
			continue
		}
		if h.Role == Authority && f.losesDisk() {
			if at < authorityDiskDue {
				f = kill
			} else {
				authorityDiskDue = at + lasts + authorityDiskGap
			}
		}
		strikes[h], free[h] = append(strikes[h], strike{f, at, min(lasts, p.For-at)}), at+lasts
	}
	return strikes
}

// adapt changes a fault that the host cannot have. The first inbox never loses its store.
func (p *Plan) adapt(h *Host, f fault) fault {
	switch {
	case f == cut && !p.Alone():
		return pause
	case h.Role == Inbox && f.losesDisk() && (p.Postgres != "" || h == With(p.Hosts, Inbox)[0]):
		return kill
	case h.Role == Database && f.losesDisk() && h == p.databases().lone:
		return restore
	case h.Role == Database && (f.losesDisk() || f == stop):
		return kill
	}
	return f
}

// DisksLost counts the disks that the plan takes from a host in the storm's first part.
func (p *Plan) DisksLost(h *Host, within time.Duration) (count int) {
	for _, s := range p.schedule()[h] {
		if s.at <= within && s.fault.losesDisk() {
			count++
		}
	}
	return count
}

// Storm plays what is still to come of a machine's faults, and returns once all are mended.
func (p *Plan) Storm(machine int, start time.Time) error {
	late, schedule := time.Since(start), p.schedule()
	play := func(h *Host, from, to time.Duration) error {
		for _, s := range schedule[h] {
			if s.at >= max(from, late) && s.at < to {
				time.Sleep(time.Until(start.Add(s.at)))
				if err := h.suffer(s.fault, start.Add(s.at+s.lasts)); err != nil {
					return err
				}
			}
		}
		return nil
	}
	time.Sleep(time.Until(start))
	var hosts errgroup.Group
	for _, h := range p.On(machine) {
		if h.Role != Database || h == p.databases().lone {
			hosts.Go(func() error { return errors.Join(h.backUpOnce(), play(h, 0, p.For)) })
		}
	}
	if p.Postgres != "" {
		hosts.Go(func() error { return p.databases().storm(start, p.For, play) })
	}
	time.Sleep(time.Until(start.Add(p.For)))
	return hosts.Wait()
}

func (h *Host) backUp() error { return replace(h.plan.path(h.Name+oldDisk), h.Disk) }

// backUpOnce makes the first old disk. Each kill makes a newer one.
func (h *Host) backUpOnce() error {
	if _, err := os.Stat(h.plan.path(h.Name + oldDisk)); err == nil {
		return nil
	}
	h.signal(syscall.SIGSTOP)
	defer h.signal(syscall.SIGCONT)
	time.Sleep(20 * time.Millisecond)
	return h.backUp()
}

// struck records a fault, and returns a function that records its end.
func (h *Host) struck(f fault) func() {
	h.Log.Add(record.Event{Kind: record.Struck, Text: string(f)})
	return func() { h.Log.Add(record.Event{Kind: record.Mended, Text: string(f)}) }
}

func (h *Host) suffer(f fault, until time.Time) (err error) {
	defer h.struck(f)()
	mend := h.Start
	switch f {
	case pause:
		h.signal(syscall.SIGSTOP)
		mend = func() error { h.signal(syscall.SIGCONT); return nil }
	case cut:
		err, mend = h.unplug(), h.plugIn
	case stop:
		h.doomed.Store(true)
		h.signal(syscall.SIGTERM)
		select {
		case <-h.exited:
		case <-time.After(20 * time.Second):
			h.Log.Add(record.Event{Kind: record.Crashed, Text: "it outlived SIGTERM by 20 s"})
			h.Kill()
		}
	case kill:
		h.Kill()
		err = h.backUp()
	case restore, wipe:
		h.Kill()
		owner := h
		if h.Role == Database {
			owner = With(h.plan.Hosts, Inbox)[1]
		}
		owner.Log.Add(record.Event{Kind: record.DiskLost})
		err = replace(h.Disk, h.plan.path(h.Name+map[fault]string{restore: oldDisk, wipe: emptyDisk}[f]))
	}
	time.Sleep(time.Until(until))
	return errors.Join(err, mend())
}
