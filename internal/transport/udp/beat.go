package udp

import (
	"sync/atomic"
	"time"
)

// A dedicated socket lets datagrams wait on purpose for at most CalmNap, or LongestNap on a crowded machine.
const CalmNap, LongestNap = 8 * time.Millisecond, 20 * time.Millisecond

// A nap is long enough to gather napPackets, from shortestNap to CalmNap. A fast node, which most
// messages cross, thus delays them least, and no node sends much in one burst.
const (
	shortestNap = time.Millisecond
	napPackets  = 12
	// A node with streams naps less, since every one of their messages waits for it.
	napWithStreams = 3 * time.Millisecond
	// On a crowded machine each wake-up takes a CPU from a neighbour that needs it. Between these
	// shares of its CPUs' time, naps grow to LongestNap, or to what gathers crowdedPackets.
	calmUse, crowdedUse = 0.55, 0.9
	crowdedPackets      = 128
	// A reader goes back to waiting for packets after a nap in vain, or after idleNaps if it is crowded.
	idleNaps = 3
)

var machineFull atomic.Bool

// MachineIsFull reports whether the process's CPUs had little time to spare when a dedicated socket last looked.
func MachineIsFull() bool { return machineFull.Load() }

// beat decides whether a reader naps, and for how long. Each nap is timed from the reader's own
// last wake-up, so machines never fall into step.
type beat struct {
	gap     time.Duration // between packets, smoothed
	cpuUse  float64       // of the machine
	streams bool          // the process has other sockets in a hurry
	napping bool
	inVain  int // naps in a row
}

// calm returns the longest nap on a machine that is not crowded.
func (b *beat) calm() time.Duration {
	if b.streams {
		return napWithStreams
	}
	return CalmNap
}

// gathered takes the packets that have come in the time since the last wake-up.
func (b *beat) gathered(packets int, since time.Duration) {
	b.gap += (min(since/time.Duration(max(packets, 1)), 2*b.calm()/napPackets) - b.gap) / 4
}

func (b *beat) crowded() time.Duration {
	return time.Duration(float64(LongestNap) * min(max((b.cpuUse-calmUse)/(crowdedUse-calmUse), 0), 1))
}

// nap returns the time from one wake-up to the next.
func (b *beat) nap() time.Duration {
	return max(min(max(napPackets*b.gap, shortestNap), b.calm()), min(b.crowded(), crowdedPackets*b.gap))
}

// woken takes a wake-up that was not from a nap. Naps begin when they would save one.
func (b *beat) woken(since time.Duration, full bool) {
	b.napping, b.inVain = full || since < max(b.calm()/2, b.crowded()), 0
}

// napped takes whether a nap has ended with anything to do.
func (b *beat) napped(work bool) {
	if b.inVain++; work {
		b.inVain = 0
	}
	b.napping = b.inVain == 0 || b.crowded() > napWithStreams && b.inVain < idleNaps
}
