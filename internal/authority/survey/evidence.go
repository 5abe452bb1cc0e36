package survey

import (
	"cmp"
	"slices"
)

const (
	// A relay's next size is margin times what its typical pair shows, so that neither loss nor a slow peer compounds.
	// But it is at most mostMargin times what it proved, or it could have its size for half of its pairs.
	margin, mostMargin = 1.2, 1.25
	// A named witness has its size from its best pairs, so a smaller margin gives it the same part of a shared limit.
	namedMargin = 1.12
	// A newcomer may have been asked for far less than its link. Until a reading fails to leap, it gets climbMargin.
	leap, climbMargin = 1.1, 1.4
	// A relay that is silent keeps this part of its size.
	silenceKeeps = 0.75
	// An authority that has restarted takes a published capacity for this many readings.
	restartDrills = 6
)

// finding is what one drill showed of one relay, in kbit/s.
type finding struct {
	named, silent bool
	proved        float64 // 0 if it was silent, or all its peers were
	typical, best float64 // what it would have proved, had all its pairs done as well as its typical one, or its best tenth
}

// fill is the part of a pair's rate that got through.
type fill struct{ part, kbit float64 }

// judge reads the counts. A pair has the lower of its two counts, so a relay that
// denies a pair loses it too. Pairs with a silent relay are left out.
func (d *Drill) judge(counts []Count) []finding {
	silent := func(i int) bool { return counts[i] == nil || len(counts[i]) != len(d.Calls[i].Pairs) }
	findings, seen := make([]finding, len(d.Calls)), make([]int, len(d.Calls))
	unnamed := slices.ContainsFunc(d.Calls, func(c Call) bool { return c.Relay.Role == Senior })
	for i, call := range d.Calls {
		f, fills, size := &findings[i], make([]fill, 0, len(call.Pairs)), 0.0
		for k, p := range call.Pairs {
			size += float64(p.Kbit)
			if !silent(i) && !silent(p.Peer) {
				got := min(counts[i][k], counts[p.Peer][seen[p.Peer]], p.Kbit)
				fills = append(fills, fill{float64(got) / float64(p.Kbit), float64(p.Kbit)})
			}
			seen[p.Peer]++ // pairs are by ascending peer, so this is the place of the next in its list
		}
		f.silent, f.named = silent(i), call.Relay.Role == Named
		if len(fills) == 0 {
			continue
		}
		slices.SortFunc(fills, func(a, b fill) int { return cmp.Compare(a.part, b.part) })
		typical, proved := quantile(fills, 0.5), meanUpTo(fills, 1)
		switch {
		case call.Relay.Role == Named: // it is trusted, and most of those that it faces may be cheats
			proved = quantile(fills, 0.7)
		case unnamed: // its best pairs may be with accomplices
			proved = meanUpTo(fills, typical)
		}
		f.proved, f.typical, f.best = max(1, proved*size), typical*size, quantile(fills, 0.9)*size
	}
	return findings
}

// quantile returns the fill that this part of the sorted pairs' rate does not pass.
func quantile(sorted []fill, part float64) float64 {
	var left float64
	for _, f := range sorted {
		left += part * f.kbit
	}
	for _, f := range sorted {
		if left -= f.kbit; left <= 0 {
			return f.part
		}
	}
	return sorted[len(sorted)-1].part
}

// meanUpTo returns the pairs' mean fill, with none counted above a limit.
func meanUpTo(fills []fill, limit float64) float64 {
	var through, asked float64
	for _, f := range fills {
		through, asked = through+min(f.part, limit)*f.kbit, asked+f.kbit
	}
	return through / asked
}

// capacity is what drills have shown of one relay, in kbit/s.
type capacity struct {
	readings window
	earned   float64 // its next size
	last     float64 // the newest reading that was no silence
	peaked   bool    // a reading has failed to leap
}

// note takes a finding. With afresh, or in a climb, the earlier readings were of smaller drills and are dropped.
func (c *capacity) note(f finding, afresh bool) {
	if f.silent {
		c.readings.add(0)
		c.earned = max(margin*c.readings.level(), silenceKeeps*c.earned)
	}
	if f.proved == 0 {
		return
	}
	if c.peaked = c.peaked || f.proved < leap*c.last; afresh || !c.peaked {
		c.readings = nil
	}
	c.last = f.proved
	c.readings.add(f.proved)
	switch level := c.readings.level(); {
	case !c.peaked:
		c.earned = climbMargin * f.proved
	case f.named:
		c.earned = namedMargin * max(level, f.best)
	default:
		c.earned = min(margin*max(level, f.typical), mostMargin*max(level, f.proved))
	}
}

// RecordDrill takes the answer to each call of a drill.
func (s *Survey) RecordDrill(d *Drill, counts []Count) {
	findings := d.judge(counts)
	switch {
	case !slices.ContainsFunc(findings, func(f finding) bool { return f.proved > 0 }):
		return // it is this authority that is cut off
	case s.doc == nil:
		s.recordFounding(d, findings)
		return
	}
	called := make(map[*subject]bool, len(findings))
	for i, f := range findings {
		r := s.subject(d.Calls[i].Relay.ID)
		if line := s.doc.Lookup(r.ID); line != nil && len(r.readings) == 0 {
			r.readings, r.peaked = slices.Repeat(window{float64(line.CapacityKbit)}, restartDrills), true
		}
		r.note(f, false)
		called[r] = true
	}
	for _, r := range s.subjects {
		if !called[r] && len(r.readings) > 0 { // or identities could take turns at being away
			r.readings.add(0)
		}
	}
}
