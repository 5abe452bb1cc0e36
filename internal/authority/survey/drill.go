package survey

import (
	"cmp"
	"slices"
	"time"

	"lanternpost/internal/authority/weights"
)

const (
	// MaxPairs bounds the pairs of one call.
	MaxPairs = 2048
	// Pairs are drawn in this many rounds. One too slow to count is left out.
	rounds, leastPairKbit = 12, 4
	// Where epochs are short, a newcomer brings this many early drills at most.
	maxEarlyDrills = 2
)

// Drill is a moment in which all relays exchange padding, each with its own peers.
type Drill struct {
	Start  time.Time
	Length time.Duration
	Calls  []Call

	relays  []*subject // by call
	sizes   []float64  // by call: the kbit/s that it is to prove
	bases   []float64  // by call: the part of that which is no trial
	doubted []bool     // by call
	spared  float64    // the part of each size that is left free for chat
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
	earlyDue                       time.Time // zero unless a newcomer waits
	drillSlot                      int64
	usualChat                      float64 // as a part of a relay's size
	foundingKbit                   float64 // all that the last drill of the founding proved
	stillDrills                    int     // in a row, in the founding, that proved little more
	mostKbit                       float64 // the bound on a drill's sizes, which is not raised in a dispute
	contested                      window  // as a part of each drill
	claimsRefuted                  bool
	chatKnown                      bool
}

// SetNotice changes Config.Notice.
func (s *Survey) SetNotice(notice time.Duration) { s.config.Notice = notice }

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
	s.drillSlot, s.lastDrill, s.earlyDue = slot, start, time.Time{}
	d = &Drill{Start: start, Length: s.config.ProbeLength, relays: slices.Clone(s.current), spared: s.usualChat}
	d.sizes, d.bases = s.sizes()
	d.doubted, d.Calls = d.mostDoubted(), make([]Call, len(d.relays))
	for i, r := range d.relays {
		d.Calls[i] = Call{Relay: r.Candidate, ChatKbit: uint32(s.chatLimit() * max(d.sizes[i], s.published(r)))}
		r.calls++
	}
	s.pairUp(d)
	return d, now
}

func (s *Survey) drillPeriod() time.Duration {
	return s.config.Interval / time.Duration(s.drillsPerInterval())
}

// nextDrillTime picks a secret time in each period. Where epochs are short, newcomers bring one sooner.
func (s *Survey) nextDrillTime(now time.Time) (due time.Time, wanted bool) {
	if s.config.Notice == 0 {
		return now, false
	}
	if s.doc == nil {
		return now, !s.foundsAlone() && s.founding()
	}
	period, turn := s.drillPeriod(), s.doc.Length/time.Duration(longTurnsPerEpoch*s.config.turns())
	if s.drillDue.IsZero() {
		from := later(s.periodEnd, now)
		s.drillDue, s.periodEnd = from.Add(s.within(period)), from.Add(period)
		if turn >= leastLongTurn {
			from = s.config.longTurnAfter(from, turn)
			s.drillDue, s.periodEnd = from.Add(longTurnMargin+s.within(turn-2*longTurnMargin)), from.Add(period)
		}
	}
	unmeasured := func(r *subject) bool { return len(r.readings) == 0 && r.calls < maxEarlyDrills }
	if turn < leastLongTurn && s.earlyDue.IsZero() && slices.ContainsFunc(s.current, unmeasured) {
		s.earlyDue = s.earlyTurn(now)
	}
	if !s.earlyDue.IsZero() && s.earlyDue.Before(s.drillDue) {
		return s.earlyDue, true
	}
	return s.drillDue, true
}

func (s *Survey) published(r *subject) float64 {
	if r.line < 0 {
		return 0
	}
	return float64(s.doc.Relays[r.line].CapacityKbit)
}

// pairUp lays the relays round a circle at random, each on an arc of its size. Arcs that face
// each other are pairs. So every relay meets the others in proportion to their sizes,
// but for the doubted, which lie side by side and so face only the rest.
func (s *Survey) pairUp(d *Drill) {
	type overlap struct {
		low, high int
		kbit      float64
	}
	n, half := len(d.sizes), sum(d.sizes)/2
	overlaps, ends := make([]overlap, 0, rounds*(n+1)), make([]float64, n)
	var doubted, trusted []int
	for i := range n {
		if d.doubted[i] {
			doubted = append(doubted, i)
		} else {
			trusted = append(trusted, i)
		}
	}
	for range rounds {
		order, end := slices.Concat(s.shuffled(doubted), s.shuffled(trusted)), 0.0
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

func (s *Survey) shuffled(list []int) []int {
	s.rng.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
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
			counts[i].ReceivedKbit[k] = uint32(float64(p.Kbit) * min(parts[i], parts[p.Peer]))
		}
	}
	return counts
}
