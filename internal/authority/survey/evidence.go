package survey

import (
	"cmp"
	"slices"
)

const (
	// A relay is not judged by a peer that fell short blameRatio times as much as itself.
	blameRatio = 2
	// A drill is disputed if some of their witnesses, but not all, would take this part
	// of the network from relays that have long had it.
	disputedShare = 1.0 / 32
)

// sample is one value, and how much it counts.
type sample struct{ value, weight float64 }

// samples are by ascending value.
type samples []sample

func sorted(list []sample) samples {
	slices.SortFunc(list, func(a, b sample) int { return cmp.Compare(a.value, b.value) })
	return list
}

// lowest takes this part of the weight, from the lowest value up, and returns its mean and its highest value.
func (list samples) lowest(part float64) (mean, highest float64) {
	var all float64
	for _, s := range list {
		all += s.weight
	}
	left := all * part
	for _, s := range list {
		if taken := min(left, s.weight); taken > 0 {
			mean, highest, left = mean+s.value*taken/(all*part), s.value, left-taken
		}
	}
	return mean, highest
}

// finding is what one drill showed of one relay, in kbit/s.
type finding struct {
	judged bool
	strict float64 // by the worse half of its pairs, so its accomplices add nothing
	best   float64 // by the best tenth, so its enemies take nothing
	short  bool    // even those had too little
}

// fills returns, for each call, how much of each pair's rate got through by the lower of the two
// counts. So a witness that denies a pair loses it too. Pairs with a silent relay have no weight.
func (d *Drill) fills(counts []Count) [][]sample {
	answered := func(i int) bool { return len(counts[i].ReceivedKbit) == len(d.Calls[i].Pairs) }
	fills, seen := make([][]sample, len(d.Calls)), make([]int, len(d.Calls))
	for i, call := range d.Calls {
		fills[i] = make([]sample, len(call.Pairs))
		for k, p := range call.Pairs {
			if answered(i) && answered(p.Peer) {
				got := min(counts[i].ReceivedKbit[k], counts[p.Peer].ReceivedKbit[seen[p.Peer]], p.Kbit)
				fills[i][k] = sample{float64(got) / float64(p.Kbit), float64(p.Kbit)}
			}
			seen[p.Peer]++ // pairs are by ascending peer, so this is the place of the next in its list
		}
	}
	return fills
}

// judge reads the counts. usualChat is the share of its size that a typical relay's chat took.
func (d *Drill) judge(counts []Count, usualChat float64) []finding {
	fills, shortfalls := d.fills(counts), make([]float64, len(d.Calls))
	for i := range fills {
		mean, _ := samples(fills[i]).lowest(1)
		shortfalls[i] = max(0, 1-mean)
	}
	findings := make([]finding, len(d.Calls))
	for i, call := range d.Calls {
		kept, heard := fills[i][:0], false
		for k, fill := range fills[i] {
			heard = heard || fill.weight > 0
			if fill.weight > 0 && shortfalls[call.Pairs[k].Peer] <= blameRatio*shortfalls[i] {
				kept = append(kept, fill)
			}
		}
		if !heard {
			findings[i] = finding{judged: len(counts[i].ReceivedKbit) != len(call.Pairs), short: true} // silence reads 0, or identities could take turns at it
			continue
		}
		if len(kept) == 0 {
			kept = append(kept, sample{1 - shortfalls[i], 1})
		}
		size, list := d.sizes[i], sorted(kept)
		chat := max(d.spared*size, min(float64(counts[i].ChatKbit), chatMargin*usualChat*size))
		kbit := func(fill float64) float64 { return min(size, fill*(1-d.spared)*size+chat) }
		strict, _ := list.lowest(0.5)
		_, best := list.lowest(0.9)
		findings[i] = finding{true, kbit(strict), kbit(best), tolerance*kbit(best) < size}
	}
	return findings
}

// usualChat returns the share of its size that chat took at a typical relay. Cheats gain
// by raising it, so it is a low quantile, and by long-term capacity.
func (d *Drill) usualChat(counts []Count) float64 {
	var shares []sample
	for i, count := range counts {
		if count.ReceivedKbit != nil && d.sizes[i] > 0 {
			shares = append(shares, sample{float64(count.ChatKbit) / d.sizes[i], d.relays[i].longTerm})
		}
	}
	_, usual := sorted(shares).lowest(1.0 / 3)
	return min(usual, maxChatShare)
}

// RecordDrill takes the answer to each call of a drill.
func (s *Survey) RecordDrill(d *Drill, counts []Count) {
	if !slices.ContainsFunc(counts, func(c Count) bool { return len(c.ReceivedKbit) > 0 }) {
		return // it is this authority that is cut off
	}
	if s.doc != nil {
		s.usualChat, s.drilled = d.usualChat(counts), true
	}
	findings := d.judge(counts, s.usualChat)
	var contested, longTerm float64
	for i, f := range findings {
		if r := d.relays[i]; f.judged {
			contested += max(0, min(r.held(f), d.sizes[i])-tolerance*f.strict)
			longTerm += r.longTerm
		}
	}
	s.disputed = contested > disputedShare*longTerm
	for i, f := range findings {
		if f.judged && (s.doc != nil || f.best > 0) {
			s.note(d.relays[i], f, d.sizes[i])
		}
	}
	if s.doc == nil {
		s.settleFounding(d)
		return
	}
	// A listed relay cannot keep its capacity by being out of reach whenever there is a drill.
	for line, r := range s.byLine {
		if absent := s.subjects[s.doc.Relays[line].ID]; r == nil && absent != nil {
			absent.readings.add(0, s.windowLength())
		}
	}
}

// held is the part of a relay's long-term capacity that its best witnesses still confirm.
func (r *subject) held(f finding) float64 {
	if f.short {
		return min(r.longTerm, f.best)
	}
	return min(r.longTerm, r.ceiling())
}

func (s *Survey) note(r *subject, f finding, size float64) {
	reading := f.strict
	if s.disputed {
		// Nobody can tell which side lies. So no relay rises, and none loses what it holds.
		if r.undisputed == 0 {
			return
		}
		reading = min(r.undisputed, max(reading, r.held(f)))
	}
	if s.doc == nil {
		r.readings, r.short = window{reading}, tolerance*f.strict < size
		r.peaked = r.peaked || r.short
		r.proven = s.estimate(r)
		r.longTerm, r.undisputed = reading, reading
		return
	}
	r.readings.add(reading, s.windowLength())
	if !s.disputed {
		r.undisputed = r.readings.mean()
	}
	r.proven, r.short = max(s.estimate(r), r.held(f)), f.short
	r.longTerm += (min(size, tolerance*f.strict) - r.longTerm) / float64(longTermIntervals*s.config.PerInterval())
}

// settleFounding lets the relays of a drill be reported, once another would be much the same.
func (s *Survey) settleFounding(d *Drill) {
	before, after := sum(d.sizes), 0.0
	calm := true
	for _, r := range d.relays {
		after += r.proven
		calm = calm && (r.peaked || len(r.readings) == 0 || tolerance*r.proven >= min(r.claim(), before/2))
	}
	calm = calm && !s.disputed && tolerance*after > before && after < (1+trialShare)*s.foundingKbit
	s.foundingKbit = after
	for _, r := range d.relays {
		r.foundingDrills++
		r.founded = r.founded || calm && len(r.readings) > 0 || r.foundingDrills >= maxFoundingDrills
	}
}

// Disputed reports whether the last drill's witnesses contradicted each other so widely
// that this authority lets no capacity rise.
func (s *Survey) Disputed() bool { return s.disputed }
