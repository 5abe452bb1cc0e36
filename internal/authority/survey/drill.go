package survey

import (
	"cmp"
	"slices"
	"time"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
)

const (
	// MaxPairs bounds the pairs of one call.
	MaxPairs = 2048
	// Pairs are drawn in this many rounds. One too slow to count is left out.
	rounds, leastPairKbit = 12, 4

	// A relay may try for trialStep times what it has proved, and a newcomer for all that it
	// claims. Trials are unproved witnesses, so they add at most trialShare to a drill, or
	// smallTrialShare while that is under the authority's own bandwidth.
	trialStep                   = 2
	trialShare, smallTrialShare = 1.0 / 32, 1.0 / 4
	// A founding ends when its sizes stand still, or after this many drills.
	maxFoundingDrills = 18

	// A relay is credited with chat of up to chatMargin times the usual share of its size.
	// A flood beyond that, by more than the tolerance, is held back for the drill.
	chatMargin, maxChatShare = 1.5, 0.75
)

// Drill is a moment in which all relays exchange padding, each with its own peers.
type Drill struct {
	Start  time.Time
	Length time.Duration
	Calls  []Call

	relays []*subject // by call
	sizes  []float64  // by call: the kbit/s that it is to prove
	spared float64    // the part of each size that is left free for chat
}

// Call is one relay's part in a drill.
type Call struct {
	Relay weights.Candidate
	// ChatKbit is what the relay holds its chat to, if it has lately been carrying more.
	ChatKbit uint32
	Pairs    []Pair // by ascending Peer
}

// Pair is two relays that send to each other at one rate.
type Pair struct {
	Peer int // an index of Drill.Calls
	Kbit uint32
}

// Count is a relay's answer to its call.
type Count struct {
	ReceivedKbit []uint32 // by pair; nil if it did not answer
	ChatKbit     uint32   // that it sent meanwhile
}

// drills is the plan of an authority's drills.
type drills struct {
	drillDue, periodEnd, lastDrill time.Time
	drillSlot                      int64
	usualChat                      float64 // as a part of a relay's size
	foundingKbit                   float64 // all that the last drill of the founding proved
	drilled, disputed              bool
}

// NextDrill returns a drill to call now, which must be recorded before the next. If there
// is none, it returns when to ask again, unless Update is called first.
func (s *Survey) NextDrill(now time.Time) (d *Drill, wake time.Time) {
	due, wanted := s.nextDrillTime(now)
	if !wanted || len(s.current) < 2 {
		return nil, now.Add(s.config.ProbeLength)
	}
	slot := s.freeTurn(later(due, now.Add(s.config.Notice)))
	start := s.config.slotStart(slot)
	if call := start.Add(-s.config.Notice); call.After(now) {
		return nil, call
	}
	if !start.Before(s.drillDue.Add(-s.config.ProbeLength)) {
		s.drillDue = time.Time{}
	}
	s.drillSlot, s.lastDrill = slot, start
	d = &Drill{Start: start, Length: s.config.ProbeLength, relays: slices.Clone(s.current), sizes: s.sizes(), spared: s.usualChat}
	d.Calls = make([]Call, len(d.relays))
	for i, r := range d.relays {
		d.Calls[i] = Call{Relay: r.Candidate, ChatKbit: s.chatKbit(r, d.sizes[i])}
	}
	s.pairUp(d)
	return d, now
}

// ChatKbit is Call.ChatKbit for the authority's own probe of a relay.
func (s *Survey) ChatKbit(id keys.ID) uint32 {
	r := s.subjects[id]
	if r == nil {
		return 0
	}
	return s.chatKbit(r, r.proven)
}

func (s *Survey) chatKbit(r *subject, size float64) uint32 {
	share := 1.0 // until it is known what is usual
	if s.drilled {
		share = chatMargin*s.usualChat + tolerance - 1
	}
	return uint32(share * max(size, s.published(r)))
}

// nextDrillTime picks a secret time in each period. Where epochs are short, newcomers bring one sooner.
func (s *Survey) nextDrillTime(now time.Time) (due time.Time, wanted bool) {
	if s.config.Notice == 0 {
		return now, false
	}
	if s.doc == nil {
		return now, !s.foundsAlone() && slices.ContainsFunc(s.current, func(r *subject) bool { return !r.founded })
	}
	period, turn := s.config.period(), s.doc.Length/time.Duration(longTurnsPerEpoch*s.config.turns())
	if s.drillDue.IsZero() {
		from := later(s.periodEnd, now)
		s.drillDue, s.periodEnd = from.Add(s.within(period)), from.Add(period)
		if turn >= leastLongTurn {
			from = s.config.longTurnAfter(from, turn)
			s.drillDue, s.periodEnd = from.Add(longTurnMargin+s.within(turn-2*longTurnMargin)), from.Add(period)
		}
	}
	early := s.lastDrill.Add(min(period/2, 2*s.doc.Length))
	unmeasured := func(r *subject) bool { return len(r.readings) == 0 }
	if turn < leastLongTurn && early.Before(s.drillDue) && slices.ContainsFunc(s.current, unmeasured) {
		return early, true
	}
	return s.drillDue, true
}

func (s *Survey) published(r *subject) float64 {
	if r.line < 0 {
		return 0
	}
	return float64(s.doc.Relays[r.line].CapacityKbit)
}

// sizes returns what each reachable relay is to prove next.
func (s *Survey) sizes() []float64 {
	var sizes []float64
	if s.doc == nil {
		sizes = s.foundingSizes()
	} else {
		sizes = s.runningSizes()
	}
	// No relay can show more than all the others can take.
	largest := slices.Index(sizes, slices.Max(sizes))
	sizes[largest] = min(sizes[largest], sum(sizes)-sizes[largest])
	return sizes
}

// foundingSizes starts all relays alike, since nothing is known of them, and steps each up until it falls short.
func (s *Survey) foundingSizes() []float64 {
	sizes := make([]float64, len(s.current))
	for i, r := range s.current {
		sizes[i] = r.claim()
	}
	median := slices.Sorted(slices.Values(sizes))[len(sizes)/2]
	more := make([]float64, len(sizes))
	for i, r := range s.current {
		if len(r.readings) == 0 {
			sizes[i] = min(sizes[i], median)
			continue
		}
		sizes[i] = min(sizes[i], r.proven)
		if !r.short {
			more[i] = min(r.claim(), trialStep*sizes[i]) - sizes[i]
		}
	}
	grant(sizes, more, smallTrialShare*sum(sizes))
	return sizes
}

func (s *Survey) runningSizes() []float64 {
	n := len(s.current)
	sizes, first, more := make([]float64, n), make([]float64, n), make([]float64, n)
	for i, r := range s.current {
		sizes[i] = min(r.ceiling(), max(r.proven, s.published(r)))
		switch {
		case len(r.readings) == 0:
			first[i] = r.ceiling() - sizes[i]
		case !r.short || sizes[i] < weights.LeastCapacityKbit:
			more[i] = min(r.ceiling(), trialStep*max(sizes[i], weights.LeastCapacityKbit)) - sizes[i]
		}
	}
	total := sum(sizes)
	room := max(trialShare*total, min(smallTrialShare*total, s.batchKbit()))
	room -= grant(sizes, first, max(room/2, room-sum(more)))
	grant(sizes, more, room)
	return sizes
}

// grant adds the same part of each wish to its size, up to a total, and returns what it added.
func grant(sizes, wishes []float64, most float64) float64 {
	wished := sum(wishes)
	if wished == 0 {
		return 0
	}
	for i, wish := range wishes {
		sizes[i] += wish * min(1, most/wished)
	}
	return min(most, wished)
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

// pairUp lays the relays round a circle at random, each on an arc of its size. Arcs that face
// each other are pairs. So every relay meets the others in proportion to their sizes.
func (s *Survey) pairUp(d *Drill) {
	type overlap struct {
		low, high int
		kbit      float64
	}
	n, half := len(d.sizes), sum(d.sizes)/2
	overlaps, ends := make([]overlap, 0, rounds*(n+1)), make([]float64, n)
	for range rounds {
		order, end := s.rng.Perm(n), 0.0
		for i, relay := range order {
			end += d.sizes[relay]
			ends[i] = end
		}
		far, _ := slices.BinarySearch(ends, half)
		for near, at := 0, 0.0; at < half && far < n; {
			next := min(ends[near], ends[far]-half)
			if a, b := order[near], order[far]; a != b {
				overlaps = append(overlaps, overlap{min(a, b), max(a, b), (next - at) * (1 - d.spared) / rounds})
			}
			at = next
			if next == ends[near] {
				near++
			} else {
				far++
			}
		}
	}
	slices.SortFunc(overlaps, func(a, b overlap) int { return cmp.Or(a.low-b.low, a.high-b.high) })
	var kbit float64
	for i, o := range overlaps {
		kbit += o.kbit
		if i+1 < len(overlaps) && overlaps[i+1].low == o.low && overlaps[i+1].high == o.high {
			continue
		}
		if low, high := &d.Calls[o.low], &d.Calls[o.high]; kbit >= leastPairKbit && max(len(low.Pairs), len(high.Pairs)) < MaxPairs {
			low.Pairs = append(low.Pairs, Pair{o.high, uint32(kbit + 0.5)})
			high.Pairs = append(high.Pairs, Pair{o.low, uint32(kbit + 0.5)})
		}
		kbit = 0
	}
}

// Kbit returns the sum of the call's pairs.
func (c *Call) Kbit() (kbit uint32) {
	for _, p := range c.Pairs {
		kbit += p.Kbit
	}
	return kbit
}

// Play returns the counts of honest relays whose links have this much room for a drill.
// A relay with none does not answer.
func (d *Drill) Play(roomKbit func(Call) uint32) []Count {
	parts, counts := make([]float64, len(d.Calls)), make([]Count, len(d.Calls))
	for i, call := range d.Calls {
		parts[i] = min(1, float64(roomKbit(call))/float64(max(1, call.Kbit())))
	}
	for i, call := range d.Calls {
		if parts[i] == 0 {
			continue
		}
		counts[i].ReceivedKbit = make([]uint32, len(call.Pairs))
		for k, p := range call.Pairs {
			counts[i].ReceivedKbit[k] = uint32(float64(p.Kbit)*min(parts[i], parts[p.Peer]) + 0.5)
		}
	}
	return counts
}
