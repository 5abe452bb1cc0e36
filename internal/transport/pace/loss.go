package pace

// lossFilter tells congestion from a line's random loss. Random loss goes on at any rate,
// so it is the recent average. Congestion comes on top of it, and stops when we slow down.
type lossFilter struct {
	packets, lost float64 // recent totals
	excess        float64 // losses beyond the expected, since there last were none
}

// significant takes a round's counts, and reports whether losses have been well over the average.
func (f *lossFilter) significant(packets, lost int) bool {
	const (
		memory     = 2000 // packets
		mostRandom = 0.12
		threshold  = 3.5 // losses, so more than a few peers' in a round
		// Until a line is known, it is taken to have lost this many of this many.
		firstLost, firstPackets = 2, 100
	)
	if f.packets == 0 {
		f.lost, f.packets = firstLost, firstPackets
	}
	n := float64(packets)
	expected := n * (1.5*min(f.lost/f.packets, mostRandom) + 0.005)
	kept := max(1-n/memory, 0.9)
	f.packets, f.lost = kept*f.packets+n, kept*f.lost+min(float64(lost), expected+1)
	f.excess = max(f.excess+float64(lost)-expected, 0)
	if f.excess < threshold+expected/4 {
		return false
	}
	f.excess = 0
	return true
}
