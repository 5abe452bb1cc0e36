package udp

import "time"

// A nap is long enough to gather napPackets, within these bounds. A fast node, which most
// messages cross, thus delays them least, and no node sends much in one burst.
const (
	shortestNap, calmNap = time.Millisecond, 3 * time.Millisecond
	napPackets           = 12
	// On a crowded machine each wake-up takes a CPU from a neighbour that needs it. A nap there lasts
	// napPerWait times what the reader waits for a CPU, up to crowdedNap or crowdedPackets.
	napPerWait, crowdedNap, crowdedPackets = 8, 10 * time.Millisecond, 96
	// A reader goes back to waiting for packets after a nap in vain, or after idleNaps if it is crowded.
	idleNaps = 3
)

// beat decides whether a reader naps, and for how long. Each nap is timed from the reader's own
// last wake-up, so machines never fall into step.
type beat struct {
	gap     time.Duration // between packets, smoothed
	waited  time.Duration // for a CPU after waking, smoothed
	napping bool
	inVain  int // naps in a row
}

// waitedForCPU takes how long after its time the reader ran.
func (b *beat) waitedForCPU(wait time.Duration) {
	b.waited += (min(max(wait, 0), crowdedNap/2) - b.waited) / 64
}

// gathered takes the packets that have come in the time since the last wake-up.
func (b *beat) gathered(packets int, since time.Duration) {
	b.gap += (min(since/time.Duration(max(packets, 1)), 2*calmNap/napPackets) - b.gap) / 4
}

func (b *beat) crowded() time.Duration { return min(napPerWait*b.waited, crowdedNap) }

// nap returns the time from one wake-up to the next.
func (b *beat) nap() time.Duration {
	return max(min(max(napPackets*b.gap, shortestNap), calmNap), min(b.crowded(), crowdedPackets*b.gap))
}

// woken takes a wake-up that was not from a nap. Naps begin when they would save one.
func (b *beat) woken(since time.Duration, full bool) {
	b.napping, b.inVain = full || since < max(calmNap/2, b.crowded()), 0
}

// napped takes whether a nap has ended with anything to do.
func (b *beat) napped(work bool) {
	if b.inVain++; work {
		b.inVain = 0
	}
	b.napping = b.inVain == 0 || b.crowded() > calmNap && b.inVain < idleNaps
}
