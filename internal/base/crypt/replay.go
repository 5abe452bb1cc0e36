package crypt

const replayWords = 40

// ReplaySpan is how far behind the highest counter a new one is still accepted.
// It exceeds a circuit's largest window, so it outlasts the slowest leg.
const ReplaySpan = (replayWords - 1) * 64

// Replay accepts each counter at most once. The zero value is ready.
type Replay struct {
	top  uint64 // the number of the highest word in use
	bits [replayWords]uint64
}

// Accept reports whether counter is new, and records it. Call it only for a
// text that is authentic.
func (r *Replay) Accept(counter uint64) bool {
	word, bit := counter/64, uint64(1)<<(counter%64)
	if word > r.top {
		for i := range min(word-r.top, replayWords) {
			r.bits[(word-i)%replayWords] = 0
		}
		r.top = word
	}
	seen := &r.bits[word%replayWords]
	if r.top-word >= replayWords || *seen&bit != 0 {
		return false
	}
	*seen |= bit
	return true
}
