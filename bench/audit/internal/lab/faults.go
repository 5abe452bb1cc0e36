//go:build linux

package lab

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/bench/audit/internal/record"
)

type fault string

const (
	kill    fault = "kill"
	stop    fault = "stop"
	pause   fault = "pause"
	cut     fault = "cut"
	restore fault = "old disk"
	wipe    fault = "empty disk"
)

// Suffixes of a disk's copies.
const (
	oldDisk   = ".old"
	emptyDisk = ".empty"
)

// One authority's lost disk is within f. The next waits until that one has had time to catch up.
const authorityDiskGap = 25 * time.Second

// Storm strikes random hosts about every gap, and returns once all are mended, by the given
// length. For its first third it spares the ends of SOCKS connections, which then must not break.
func (n *Network) Storm(seed uint64, length, gap time.Duration) error {
	for _, h := range n.Hosts {
		h.signal(syscall.SIGSTOP)
		time.Sleep(20 * time.Millisecond)
		err := replace(h.Disk+oldDisk, h.Disk)
		if h.signal(syscall.SIGCONT); err != nil {
			return err
		}
	}
	rng := rand.New(rand.NewPCG(seed, 0))
	roles := []Role{Middle, Middle, Authority, Inbox, Source, Entry, Exit, Proxy}
	faults := []fault{kill, stop, pause, cut, restore, wipe}
	var strikes errgroup.Group
	var authorityDiskDue time.Duration
	start := time.Now()
	for at := time.Duration(0); at < length; at += time.Duration(rng.ExpFloat64() * float64(gap)) {
		time.Sleep(time.Until(start.Add(at)))
		exposed := roles
		if at < length/3 {
			exposed = roles[:5]
		}
		hosts := n.With(exposed[rng.IntN(len(exposed))])
		h, f := hosts[rng.IntN(len(hosts))], faults[rng.IntN(len(faults))]
		lasts := time.Duration(rng.Float64() * float64(5*time.Second))
		if rng.IntN(12) == 0 {
			lasts *= 8 // long enough to be delisted, and for a client to give up
		}
		if f == restore || f == wipe {
			if h.KeepsDisk || h.Role == Authority && at < authorityDiskDue {
				f = kill
			} else if h.Role == Authority {
				authorityDiskDue = at + lasts + authorityDiskGap
			}
		}
		if h.busy.TryLock() {
			strikes.Go(func() error {
				defer h.busy.Unlock()
				return h.suffer(f, min(lasts, length-at))
			})
		}
	}
	time.Sleep(time.Until(start.Add(length)))
	return strikes.Wait()
}

func (h *Host) suffer(f fault, lasts time.Duration) (err error) {
	h.Log.Add(record.Event{Kind: record.Struck, Text: string(f)})
	defer h.Log.Add(record.Event{Kind: record.Mended})
	mend := h.Start
	switch f {
	case pause:
		h.signal(syscall.SIGSTOP)
		mend = func() error { h.signal(syscall.SIGCONT); return nil }
	case cut:
		err = ip("link set to-%s nomaster", h.Name)
		mend = func() error { return ip("link set to-%s master lan", h.Name) }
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
		err = replace(h.Disk+oldDisk, h.Disk)
	case restore, wipe:
		h.Kill()
		h.disksLost++
		h.Log.Add(record.Event{Kind: record.DiskLost})
		err = replace(h.Disk, h.Disk+map[fault]string{restore: oldDisk, wipe: emptyDisk}[f])
	}
	time.Sleep(lasts)
	return errors.Join(err, mend())
}
