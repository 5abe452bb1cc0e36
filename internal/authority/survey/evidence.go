package survey

import (
	"cmp"
	"slices"
	"time"

	"lanternpost/internal/authority/weights"
)

const (
	// A relay's next size is margin times what its typical pair shows, so that neither loss nor a slow peer compounds.
	// But it is at most mostMargin times the most that it has proved, or it could have any size for half of its pairs.
	margin, mostMargin = 1.2, 1.25
	// A relay that is far under its link gets climbMargin. That is a newcomer until it peaks, and one that is regaining its highest
	// capacity, which fades. It shows by a leap in its readings, or by a typical pair that is nearly as full as is usual for witnesses.
	climbMargin, leap, nearlyUsual, fade = 1.4, 1.1, 0.9, 0.9995
	// A relay that is silent keeps this part of its size.
	silenceKeeps = 0.75
	// Late starts and a busy machine's naps may cost a pair this much of a drill, but are never blamed for more than mostSlipped of it.
	slip, mostSlipped = 80 * time.Millisecond, 2.0 / 3
)

// finding is what one drill showed of one relay, in kbit/s.
type finding struct {
	silent       bool
	roomy        bool    // it claims more than it was asked for, and did nearly as well as is usual
	proved       float64 // 0 if it was silent, or all its peers were
	typical, top float64 // the same, had all its pairs done as well as its typical one, or its best
}

// fill is the part of a pair's rate that got through.
type fill struct{ part, kbit float64 }

// judge reads the counts. A pair has the lower of its two counts, so a relay that
// denies a pair loses it too. Pairs with a silent relay are left out.
func (d *Drill) judge(counts []Count) []finding {
	silent := func(i int) bool { return counts[i].Kbit == nil || len(counts[i].Kbit) != len(d.Calls[i].Pairs) }
	findings, seen := make([]finding, len(d.Calls)), make([]int, len(d.Calls))
	unnamed := slices.ContainsFunc(d.Calls, func(c Call) bool { return c.Relay.Role == Senior })
	for i, call := range d.Calls {
		f, fills, size := &findings[i], make([]fill, 0, len(call.Pairs)), 0.0
		for k, p := range call.Pairs {
			size += float64(p.Kbit)
			if !silent(i) && !silent(p.Peer) {
				got := min(counts[i].Kbit[k], counts[p.Peer].Kbit[seen[p.Peer]], p.Kbit)
				fills = append(fills, fill{float64(got) / float64(p.Kbit), float64(p.Kbit)})
			}
			seen[p.Peer]++ // pairs are by ascending peer, so this is the place of the next in its list
		}
		if f.silent = silent(i); len(fills) == 0 {
			continue
		}
		typical, proved := quantile(fills, 0.5), meanUpTo(fills, 1)
		if call.Relay.Role == Named { // it is trusted, and most of those that it faces may be cheats who deny their pairs
			fair := quantile(fills, 0.7) * 0.85
			proved = meanUpTo(fills[slices.IndexFunc(fills, func(f fill) bool { return f.part >= fair }):], 1)
		} else if unnamed { // its best pairs may be with accomplices
			proved = meanUpTo(fills, typical)
		}
		f.proved, f.typical, f.top = max(1, proved*size), typical*size, quantile(fills, 1)*size
	}
	return findings
}

// quantile sorts the pairs, and returns the fill that this part of their rate does not pass.
func quantile(fills []fill, part float64) float64 {
	slices.SortFunc(fills, func(a, b fill) int { return cmp.Compare(a.part, b.part) })
	var left float64
	for _, f := range fills {
		left += part * f.kbit
	}
	for _, f := range fills {
		if left -= f.kbit; left <= 0 {
			return f.part
		}
	}
	return fills[len(fills)-1].part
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
	highest  float64
	peaked   bool
}

// note takes a finding. With afresh, or in a climb, the earlier readings were of smaller drills and are dropped.
func (c *capacity) note(f finding, afresh bool) {
	if f.silent {
		c.readings.addSilence()
		c.earned = max(margin*c.readings.level(), silenceKeeps*c.earned)
	}
	if f.proved == 0 {
		return
	}
	if c.peaked = c.peaked || f.proved < leap*c.last && !f.roomy; afresh || !c.peaked {
		c.readings.kbit, c.readings.former = nil, nil
	}
	c.last = f.proved
	c.readings.add(f.proved)
	level := c.readings.level()
	c.highest = max(level, fade*c.highest)
	c.earned = min(margin*max(level, f.typical), mostMargin*max(c.highest, f.proved))
	if !c.peaked {
		c.earned = climbMargin * f.proved
	} else if f.roomy {
		c.earned = max(c.earned, min(climbMargin*f.proved, margin*c.highest))
	}
}

// holdSize keeps a size whose shortfall may be only the slip. A short drill loses more to that than the margin
// makes up, whatever its size, so each smaller size would bring a smaller reading. This never raises a size.
func (c *capacity) holdSize(sizeKbit uint32, length time.Duration) {
	through := 1 - min(slip.Seconds()/length.Seconds(), mostSlipped)
	c.earned = max(c.earned, min(float64(sizeKbit), c.readings.level()/through))
}

// usual returns the median of a figure among the witnesses that took part, by their sizes.
func (d *Drill) usual(findings []finding, figure func(call int) float64) float64 {
	fills := []fill{{part: 1}}
	for i, call := range d.Calls {
		if call.Relay.Role != Tested && findings[i].proved > 0 {
			fills = append(fills, fill{figure(i), float64(call.SizeKbit)})
		}
	}
	return quantile(fills, 0.5)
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
	s.heldChatIn = s.doc.Epoch * uint64(d.usual(findings, func(i int) float64 { return count[float64](counts[i].HeldChat) }))
	// Under 1/mostMargin it is the witnesses who have no room.
	usual := max(d.usual(findings, func(i int) float64 { return findings[i].typical / float64(d.Calls[i].SizeKbit) }), 1/mostMargin)
	s.drilledIn = s.doc.Epoch
	for _, r := range s.subjects {
		r.readings.away++
		r.provedKbit = tookNoPart
	}
	for i, f := range findings {
		r, call := s.subject(d.Calls[i].Relay.ID), d.Calls[i]
		f.roomy = call.SizeKbit < weights.Kbit(call.Relay.Bandwidth) && f.typical >= nearlyUsual*usual*float64(call.SizeKbit)
		if line := s.doc.Lookup(r.ID); line != nil && len(r.readings.kbit) == 0 {
			r.readings, r.peaked = steadyAt(float64(line.CapacityKbit)), true // this authority has restarted
		}
		r.readings.away = max(0, r.readings.away-1)
		if !f.silent || call.excused {
			r.provedKbit = uint32(f.proved + 0.5)
		}
		if f.silent && call.excused {
			continue
		}
		if r.note(f, false); f.proved > 0 {
			r.hours.add(s.doc.Start, f.proved)
			r.readings.heed(&call.Relay.Candidate)
			r.holdSize(call.SizeKbit, s.config.ProbeLength)
		}
	}
}
