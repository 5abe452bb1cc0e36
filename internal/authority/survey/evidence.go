package survey

import (
	"cmp"
	"slices"
)

const (
	// A finding's strict reading is the mean of this part of a relay's pairs, from the
	// worst up. Its best reading is that of the last pair in bestPart.
	strictPart, bestPart = 0.4, 0.9
	// A relay's size stands though this part of its pairs fails. A doubted one has few accomplices
	// among its witnesses, and may be the victim of many, so it is forgiven more.
	forgivenPart, forgivenIfDoubted = 1.0 / 3, 0.5
	// A pair is the peer's fault if the part of the peer's pairs that did no better, give or take sameFill,
	// is blameRatio times the relay's own and strictPart. A founding has no history to fall back on, and goes by majority.
	blameRatio, foundingBlameRatio, sameFill = 1.5, 1.1, 0.04
	// There is a dispute if this part of the network was lately confirmed by best readings but not by strict ones.
	disputedShare = 1.0 / 32
)

// sample is one value, and how much it counts.
type sample struct{ value, weight float64 }

type samples []sample

func (list samples) sorted() samples {
	slices.SortFunc(list, func(a, b sample) int { return cmp.Compare(a.value, b.value) })
	return list
}

// lowest takes this part of a sorted list's weight, from the lowest value up, and returns its mean and its highest value.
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
	strict float64 // by its worse pairs, so its accomplices add nothing
	enough float64 // by all but those that are forgiven, so enemies cannot shrink its size drill after drill
	best   float64 // by its best pairs, so its enemies take nothing
	mean   float64 // by all of them, so a pair that is denied costs both sides alike
}

// fill is how much of a pair's rate got through, as one of its relays sees it.
type fill struct {
	sample
	pair, side int // its place among the ranks
}

// fills returns each call's pairs from the worst up, by the lower of their two counts. So
// a witness that denies a pair loses it too. Pairs with a silent relay are left out.
func (d *Drill) fills(counts []Count) (fills [][]fill, pairs int) {
	answered := func(i int) bool { return len(counts[i].ReceivedKbit) == len(d.Calls[i].Pairs) }
	fills, seen := make([][]fill, len(d.Calls)), make([]int, len(d.Calls))
	for i, call := range d.Calls {
		fills[i] = make([]fill, 0, len(call.Pairs))
	}
	for i, call := range d.Calls {
		for k, p := range call.Pairs {
			if p.Peer > i && answered(i) && answered(p.Peer) {
				got := min(counts[i].ReceivedKbit[k], counts[p.Peer].ReceivedKbit[seen[p.Peer]], p.Kbit)
				s := sample{float64(got) / float64(p.Kbit), float64(p.Kbit)}
				fills[i], fills[p.Peer] = append(fills[i], fill{s, pairs, 0}), append(fills[p.Peer], fill{s, pairs, 1})
				pairs++
			}
			seen[p.Peer]++ // pairs are by ascending peer, so this is the place of the next in its list
		}
		slices.SortFunc(fills[i], func(a, b fill) int { return cmp.Compare(a.value, b.value) })
	}
	return fills, pairs
}

// ranks returns, for each side of each pair, the part of that relay's pairs that did no better.
func ranks(fills [][]fill, pairs int) [][2]float64 {
	ranks := make([][2]float64, pairs)
	for _, list := range fills {
		var all, below float64
		for _, f := range list {
			all += f.weight
		}
		next := 0
		for _, f := range list {
			for ; next < len(list) && list[next].value <= f.value+sameFill; next++ {
				below += list[next].weight
			}
			ranks[f.pair][f.side] = below / all
		}
	}
	return ranks
}

// judge reads the counts. A relay is credited with chat of up to this share of its size.
func (d *Drill) judge(counts []Count, chatShare float64, founding bool) []finding {
	blame := blameRatio
	if founding {
		blame = foundingBlameRatio
	}
	fills, pairs := d.fills(counts)
	ranks, findings := ranks(fills, pairs), make([]finding, len(d.Calls))
	var list samples
	for i, call := range d.Calls {
		if len(fills[i]) == 0 {
			findings[i].judged = len(counts[i].ReceivedKbit) != len(call.Pairs) // silence reads 0, or identities could take turns at it
			continue
		}
		list = list[:0]
		for _, f := range fills[i] {
			list = append(list, f.sample)
		}
		mean, _ := list.lowest(1)
		_, best := list.lowest(bestPart)
		// A pair that is far more usual for the peer shows the peer's limit. It counts as the next better one.
		for k := len(list) - 2; k >= 0; k-- {
			if f := fills[i][k]; ranks[f.pair][1-f.side] >= blame*max(ranks[f.pair][f.side], strictPart) {
				list[k].value = list[k+1].value
			}
		}
		forgiven := forgivenPart
		if d.doubted[i] && !founding {
			forgiven = forgivenIfDoubted
		}
		strict, _ := list.lowest(strictPart)
		_, enough := list.lowest(forgiven)
		size := d.sizes[i]
		chat := max(d.spared*size, min(float64(counts[i].ChatKbit), chatShare*size))
		kbit := func(fill float64) float64 { return min(size, fill*(1-d.spared)*size+chat) }
		findings[i] = finding{true, kbit(strict), kbit(enough), kbit(max(best, enough)), kbit(mean)}
	}
	return findings
}

// RecordDrill takes the answer to each call of a drill.
func (s *Survey) RecordDrill(d *Drill, counts []Count) {
	if !slices.ContainsFunc(counts, func(c Count) bool { return len(c.ReceivedKbit) > 0 }) {
		return // it is this authority that is cut off
	}
	if s.doc != nil {
		s.noteChat(d.usualChat(counts))
	}
	findings := d.judge(counts, s.chatCredit(), s.doc == nil)
	if s.doc == nil && (s.refuteClaims(d, counts, findings) || s.setAside(d, findings)) {
		return
	}
	for i, f := range findings {
		if f.judged && (s.doc != nil || f.best > 0) {
			s.note(d.relays[i], f, d.sizes[i], d.bases[i])
		}
	}
	if s.doc == nil {
		s.settleFounding(d)
		return
	}
	var contested float64
	for i, f := range findings {
		contested += max(0, min(d.bases[i], f.best)-margin*f.strict)
	}
	s.contested.add(contested/max(1, sum(d.bases)), s.windowLength())
	// A listed relay cannot keep its capacity by being out of reach whenever there is a drill.
	for line, r := range s.byLine {
		if absent := s.subjects[s.doc.Relays[line].ID]; r == nil && absent != nil {
			absent.add(finding{}, 0, s.windowLength())
		}
	}
}

// Disputed reports whether witnesses have lately contradicted each other so widely
// that this authority lets the network as a whole grow no further.
func (s *Survey) Disputed() bool { return s.contested.mean() > disputedShare }
