package survey

import (
	"cmp"
	"maps"
	"slices"

	"lanternpost/internal/authority/weights"
)

const (
	// Two readings differ if the lower is under steadyPercent of the higher.
	steadyPercent = 75
	// A large group only dips, to under dipPercent, when one more shares its link.
	dipPercent = 92
	// A first reading under sharedPercent of the claim may be of a shared link.
	// One of at least claimPercent needs no second in a network being founded.
	sharedPercent, claimPercent = 60, 80
	// Relays that fell together are probed together for linkSweeps. If one then
	// does better apart, they are grouped again.
	linkSweeps = 8
	// After maxLooks readings that do not agree, the lower of the last two stands.
	maxLooks = maxRetries
)

// capacity is what the capacity probes have shown of one relay.
type capacity struct {
	reading  int64 // the latest
	reported int64 // 0 until one has been confirmed
	blurred  int64 // reading, plus up to half of it at random
	probes   int
	looks    int  // probes since it was last settled
	settled  bool // otherwise it is probed again soon
	retries  int

	link        int   // the last group that it fell with; 0 if none
	linkSweep   int   // when that group last showed signs of sharing
	linkReading int64 // its last reading within the group
}

func below(rate, reference, percent int64) bool { return rate*100 < reference*percent }

// linkOf returns the group that a relay is probed with now, or 0.
func (s *Survey) linkOf(r *subject) int {
	if s.sweeps-r.linkSweep > linkSweeps {
		return 0
	}
	return r.link
}

// RecordBatch takes the verified rate of each relay of a batch; 0 if its probe failed.
func (s *Survey) RecordBatch(batch []weights.Candidate, bitsPerSecond []int64) {
	var total int64
	for _, rate := range bitsPerSecond {
		total += rate
	}
	// A full prober shows only that the relays can do at least this much.
	full := len(batch) > 1 && !below(total, s.config.Bandwidth, 90)

	whole := s.wholeGroups(batch)
	var fell, suspects []*subject
	for i, c := range batch {
		r, rate := s.subjects[c.ID], bitsPerSecond[i]
		if r == nil || full && rate <= r.reading {
			continue
		}
		if whole[r.link] {
			r.linkReading = rate
		} else if s.doc != nil && r.link != 0 && below(r.linkReading, rate, steadyPercent) {
			s.regroup(r.link, s.groups(r.link)) // it does better apart, which proves nothing
			r.settled = false
			continue
		}
		if below(rate, r.reading, steadyPercent) || r.reported == 0 && !full && below(rate, r.claim(), sharedPercent) {
			fell = append(fell, r)
		} else if r.suspect(s.sweeps) || r.link != 0 && below(rate, r.reading, dipPercent) {
			suspects = append(suspects, r)
		}
		r.note(rate, s.doc == nil, full)
	}
	if len(fell) == 1 {
		fell = append(fell, suspects...) // one identity can give way to another, or join many
	}
	if len(fell) > 1 {
		s.join(fell)
	}
}

// wholeGroups says which groups a batch holds all of, or as much of as can fit.
func (s *Survey) wholeGroups(batch []weights.Candidate) map[int]bool {
	present := map[int]int{}
	for _, c := range batch {
		if r := s.subjects[c.ID]; r != nil && r.link != 0 {
			present[r.link]++
		}
	}
	members := map[int][]*subject{}
	for _, r := range s.groups(slices.Collect(maps.Keys(present))...) {
		members[r.link] = append(members[r.link], r)
	}
	whole := map[int]bool{}
	for link, group := range members {
		whole[link] = present[link] >= min(len(group), MaxBatch) || s.linkOf(group[0]) != 0 && s.need(group...) > s.budget()
	}
	return whole
}

func (r *subject) claim() int64 { return int64(weights.Kbit(r.Bandwidth)) * 1000 }

// note takes a reading. A fall is reported at once. A first reading or a rise is
// reported only when another confirms it, so that identities on one link are
// found out before they gain by it. A network being founded cannot wait for that.
func (r *subject) note(rate int64, founding, lowerBound bool) {
	previous := r.reading
	fell, rose := below(rate, previous, steadyPercent), below(previous, rate, steadyPercent)
	confirmed := r.probes > 0 && !fell && !rose
	if founding {
		confirmed = r.probes > 0 || !below(rate, r.claim(), claimPercent)
	}
	r.reading = rate
	r.probes++
	r.looks++
	switch {
	case confirmed && !lowerBound && !fell:
		rate = max(rate, previous) // users' traffic can only have lowered either
	case confirmed && !lowerBound:
	case r.looks >= maxLooks:
		confirmed, rate = true, min(rate, cmp.Or(previous, rate))
	default:
		confirmed = false
	}
	if r.settled = confirmed && (rate > 0 || !founding); r.settled {
		r.looks = 0
	}
	if r.settled && rate > 0 || rate < r.reported {
		r.reported = max(rate, 1)
	}
}

// join groups relays that fell together. It takes in their old groups too if
// that leaves room in a batch, for groups must meet others to find all of a link.
func (s *Survey) join(relays []*subject) {
	var links []int
	for _, r := range relays {
		links = append(links, s.linkOf(r))
		r.linkReading = r.reading
	}
	s.links++
	s.regroup(s.links, relays)
	if merged := s.groups(append(links, s.links)...); s.need(merged...) < s.budget()/2 && len(merged) <= MaxBatch {
		s.regroup(s.links, merged)
	}
}

func (s *Survey) groups(links ...int) (members []*subject) {
	if len(links) == 0 {
		return nil
	}
	slices.Sort(links)
	for _, r := range s.current {
		if _, found := slices.BinarySearch(links, r.link); found && r.link != 0 {
			members = append(members, r)
		}
	}
	return members
}

func (s *Survey) regroup(link int, members []*subject) {
	for _, r := range members {
		r.link, r.linkSweep = link, s.sweeps
	}
}
