package crypt

const narrowWords, wideWords = 40, 512

// ReplaySpan is how far behind the highest counter a new one is still accepted, and WideReplaySpan
// the same after Widen. They exceed a circuit's usual and its largest window, so they outlast the slowest leg.
const ReplaySpan, WideReplaySpan = (narrowWords - 1) * 64, (wideWords - 1) * 64

// Replay accepts each counter at most once. The zero value is ready.
type Replay struct {
	top    uint64 // the number of the highest word in use
	narrow [narrowWords]uint64
	wide   *[wideWords]uint64 // used instead, if set
}

// Accept reports whether counter is new, and records it. Call it only for a
// text that is authentic.
func (r *Replay) Accept(counter uint64) bool {
	bits := r.narrow[:]
	if r.wide != nil {
		bits = r.wide[:]
	}
	word, bit, words := counter/64, uint64(1)<<(counter%64), uint64(len(bits))
	if word > r.top {
		for i := range min(word-r.top, words) {
			bits[(word-i)%words] = 0
		}
		r.top = word
	}
	seen := &bits[word%words]
	if r.top-word >= words || *seen&bit != 0 {
		return false
	}
	*seen |= bit
	return true
}

// Widen takes 4 KiB more. Counters that were already too old stay so.
func (r *Replay) Widen() {
	if r.wide == nil {
		r.wide = new([wideWords]uint64)
		for i := range r.wide {
			r.wide[i] = ^uint64(0)
		}
		r.copyNewest(r.wide[:], r.narrow[:])
	}
}

// Narrow undoes Widen.
func (r *Replay) Narrow() {
	if r.wide != nil {
		r.copyNewest(r.narrow[:], r.wide[:])
		r.wide = nil
	}
}

func (r *Replay) copyNewest(to, from []uint64) {
	for word := r.top - min(r.top, narrowWords-1); word <= r.top; word++ {
		to[word%uint64(len(to))] = from[word%uint64(len(from))]
	}
}
