package sim

// line is a link or a trunk in one drill. It gives chat its part first, and slows all its pairs alike.
type line struct{ room, asked float64 }

func (l line) pace() float64 { return min(1, max(0, l.room)/max(1, l.asked)) }

type drillLines struct{ links, trunks []line }

func newDrillLines(w *world) drillLines {
	lines := drillLines{make([]line, len(w.links)), make([]line, len(w.trunks))}
	for i, t := range w.trunks {
		lines.trunks[i].room = t.capacity
	}
	return lines
}

func (d drillLines) takeChat(l *link, rate float64) {
	d.links[l.index].room -= rate
	if l.trunk != nil {
		d.trunks[l.trunk.index].room -= rate
	}
}

// askTrunk books what a pair's links let through to the sender's trunk. A pair within one trunk does not cross it.
func (d drillLines) askTrunk(from, to *link, rate float64) {
	if from.trunk != nil && from.trunk != to.trunk {
		d.trunks[from.trunk.index].asked += rate * d.linkPace(from, to)
	}
}

func (d drillLines) linkPace(a, b *link) float64 {
	return min(d.links[a.index].pace(), d.links[b.index].pace())
}

// pace is the part of a pair's rate that gets through.
func (d drillLines) pace(a, b *link) float64 {
	trunkPace := 1.0
	for _, t := range [...]*trunk{a.trunk, b.trunk} {
		if t != nil && a.trunk != b.trunk {
			trunkPace = min(trunkPace, d.trunks[t.index].pace())
		}
	}
	return d.linkPace(a, b) * trunkPace
}
