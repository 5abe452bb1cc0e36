package survey

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/relay/drill"
)

const (
	// While drills hold most chat back, only one in restDrills takes place.
	restDrills = 4
	// NotableShortage is the Shortage above which the witnesses are full. It stays near a tenth
	// however few they are, because a relay asks for only a margin over what it last proved.
	NotableShortage = 0.05
	// Pairs are drawn in this many rounds. One too slow to count is left out.
	rounds, leastPairKbit = 12, 4
	// Relays that have proved nothing yet share one trialPart of the witnesses' size. In a
	// small network they share up to smallTrialKbit, if that is no more than one smallTrialPart.
	trialPart, smallTrialPart, smallTrialKbit = 16, 3, 1_000_000
)

// Drill is a moment in which all relays exchange padding, each with its own peers.
type Drill struct {
	ID    uint64
	Calls []Call
	// Shortage is the part of the tested relays' sizes for which the witnesses had no room.
	Shortage float64
	ofGroup  bool // it is one group's turn in a founding
}

// Call is one relay's part in a drill.
type Call struct {
	Relay    Member
	SizeKbit uint32 // what it is to prove
	Pairs    []Pair // by ascending Peer
	excused  bool   // its silence says nothing of its line
}

// Pair is two relays that send to each other at one rate.
type Pair struct {
	Peer int // an index of Drill.Calls
	Kbit uint32
}

// Count is a relay's answer to its call.
type Count = drill.Count

// NoteDetours takes which relays this authority reaches only through others, and so could not call. It excuses the witnesses among them.
// Excusing the rest would let a cheat prove one line under many identities in turn, and hide each. See journal/bugs/cut-off-quorum-unlists.md.
func (d *Drill) NoteDetours(onlyByDetour func(keys.ID) bool) {
	for i := range d.Calls {
		call := &d.Calls[i]
		call.excused = call.Relay.Role != Tested && onlyByDetour(call.Relay.ID)
	}
}

// FullCounts returns the answers of relays that received all of their padding.
func (d *Drill) FullCounts() []Count {
	counts := make([]Count, len(d.Calls))
	for i, call := range d.Calls {
		for _, pair := range call.Pairs {
			counts[i].Kbit = append(counts[i].Kbit, pair.Kbit)
		}
	}
	return counts
}

// Schedule returns the start of the drill that follows a document, if one does. Drills are at least gap apart, and never more than
// one an epoch. Nothing that a relay does can bring one on. After one that held most chat back, this authority waits for longer.
func (s *Survey) Schedule(doc *consensus.Document, gap, notice time.Duration) (start time.Time, due bool) {
	epochs, rested := uint64(max(1, (gap+doc.Length-1)/doc.Length)), true
	if s.heldChatIn > 0 {
		epochs, rested = restDrills*epochs, doc.Epoch >= s.heldChatIn+(restDrills-1)*epochs
	}
	offset := rand.New(rand.NewChaCha8(doc.Hash())).Int64N(max(1, int64(doc.Length/2-notice)))
	return doc.Start.Add(notice + time.Duration(offset)), doc.Epoch%epochs == 0 && rested
}

// Plan gives each member a size, and spreads it over peers. It uses only integers,
// so every authority makes the same plan from the same members and seed.
func Plan(members []Member, seed [32]byte) *Drill {
	rng := rand.New(rand.NewChaCha8(seed))
	d := &Drill{ID: rng.Uint64(), Calls: make([]Call, len(members))}
	var witnesses, earners, newcomers []*Call
	for i, m := range members {
		c, claim := &d.Calls[i], weights.Kbit(m.Bandwidth)
		c.Relay, c.SizeKbit = m, min(claim, cmp.Or(m.EarnedKbit, claim))
		switch {
		case m.Role != Tested:
			witnesses = append(witnesses, c)
		case m.EarnedKbit > 0:
			earners = append(earners, c)
		default:
			newcomers = append(newcomers, c)
		}
	}
	room := totalSize(witnesses)
	shareEvenly(newcomers, max(room/trialPart, min(room/smallTrialPart, smallTrialKbit)))
	if left, wanted := room-totalSize(newcomers), totalSize(earners); wanted > left {
		d.Shortage = 1 - float64(left)/float64(wanted)
		for _, c := range earners {
			c.SizeKbit = uint32(consensus.MulDiv(uint64(c.SizeKbit), left, wanted))
		}
	}
	all := room + totalSize(earners) + totalSize(newcomers)
	for _, c := range witnesses { // none can show more than all the others can take
		c.SizeKbit = uint32(min(uint64(c.SizeKbit), all-uint64(c.SizeKbit)))
	}
	d.pairUp(rng)
	return d
}

func totalSize(calls []*Call) (kbit uint64) {
	for _, c := range calls {
		kbit += uint64(c.SizeKbit)
	}
	return kbit
}

// shareEvenly cuts the largest sizes until all fit a total, so that a boast takes nothing from the modest.
func shareEvenly(calls []*Call, total uint64) {
	slices.SortStableFunc(calls, func(a, b *Call) int { return cmp.Compare(a.SizeKbit, b.SizeKbit) })
	for i, c := range calls {
		c.SizeKbit = uint32(min(uint64(c.SizeKbit), total/uint64(len(calls)-i)))
		total -= uint64(c.SizeKbit)
	}
}

// pairUp lays the relays round a circle at random, each on an arc of its size. Arcs that face each other
// are pairs. The tested relays lie side by side on at most half of the circle, so they face only witnesses.
func (d *Drill) pairUp(rng *rand.Rand) {
	var tested, witnesses []int
	var half uint64 // an arc is twice its size, so the half of the circle is a whole number
	for i, c := range d.Calls {
		half += uint64(c.SizeKbit)
		if c.Relay.Role == Tested {
			tested = append(tested, i)
		} else {
			witnesses = append(witnesses, i)
		}
	}
	faced, ends := make(map[[2]int]uint64, rounds*len(d.Calls)), make([]uint64, len(d.Calls)) // lengths of arc
	for range rounds {
		for _, list := range [][]int{tested, witnesses} {
			rng.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
		}
		order, end := slices.Concat(tested, witnesses), uint64(0)
		for i, relay := range order {
			end += 2 * uint64(d.Calls[relay].SizeKbit)
			ends[i] = end
		}
		far, _ := slices.BinarySearch(ends, half)
		for near, at := 0, uint64(0); at < half; {
			next := min(ends[near], ends[far]-half)
			if a, b := order[near], order[far]; a != b {
				faced[[2]int{min(a, b), max(a, b)}] += next - at
			}
			if at = next; next == ends[near] {
				near++
			} else {
				far++
			}
		}
	}
	for _, pair := range slices.SortedFunc(maps.Keys(faced), func(a, b [2]int) int { return slices.Compare(a[:], b[:]) }) {
		low, high, kbit := &d.Calls[pair[0]], &d.Calls[pair[1]], uint32((faced[pair]+rounds)/(2*rounds))
		if kbit >= leastPairKbit && max(len(low.Pairs), len(high.Pairs)) < drill.MaxPairs {
			low.Pairs, high.Pairs = append(low.Pairs, Pair{pair[1], kbit}), append(high.Pairs, Pair{pair[0], kbit})
		}
	}
}
