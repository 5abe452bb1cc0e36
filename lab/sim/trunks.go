package sim

// trunk is an uplink or a processor that links share, of which no relay is told.
type trunk struct {
	index    int
	capacity float64
	links    float64 // what they could carry one at a time
}

// dealTrunks deals the honest links round the trunks, largest first.
func (w *world) dealTrunks() {
	p := w.spec.Population
	for i := range p.Trunks {
		w.trunks = append(w.trunks, &trunk{index: i, capacity: float64(p.Trunk)})
	}
	for i, r := range w.largestFirst() {
		if l := r.link; p.Trunks > 0 && l.trunk == nil {
			l.trunk = w.trunks[i%p.Trunks]
			l.trunk.links += l.alone()
		}
	}
}

// alone is what a link carries while the others on its trunk are idle.
func (l *link) alone() float64 {
	if l.trunk == nil {
		return l.capacity
	}
	return min(l.capacity, l.trunk.capacity)
}

// beside is what it carries when all on its trunk are filled to the same part.
func (l *link) beside() float64 {
	if l.trunk == nil {
		return l.capacity
	}
	return l.alone() * min(1, l.trunk.capacity/l.trunk.links)
}
