package survey

import (
	"cmp"
	"encoding/binary"
	"slices"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
)

// Before the first document there is no agreed state to plan from, and no user to disturb. So each authority calls drills of
// its own. It first asks for what the relays claim. If many fall short, they take turns in groups, which finds each one's own line.
// All then start again from one part of their lines, which keeps the proportions behind a shared limit, and climb until the total stops.
const (
	// Claims fail a drill if over failedShare of the relays prove under claimFill of theirs. They get claimTries.
	failedShare, claimFill, claimTries = 1.0 / 8, 0.75, 2
	// A few relays that fail with every peer may spoil a drill for the rest. It is held again, and then with less for them, at most this often.
	repeats = 5
	// A relay that is asked for far too much may choke, and carry far less than it could. So one drill divides its line by at most this.
	mostCut = 3.5
	// A network takes turns in this many groups, if each has leastGroup relays.
	groups, leastGroup = 8, 12
	// A climb starts at this part of the total that the claims' last drill proved. No line counts
	// for over boastMedians times the median there, so that a few boasters are not most of a drill.
	// A start under leastBelievable of the lines shows that they are false. Without named witnesses, none then counts for over the median.
	climbFrom, boastMedians, leastBelievable = 0.8, 16, 0.1
	// Until the total first stops growing, the tested relays get at most this part of the named witnesses' size.
	testedPart = 0.6
	// It ends once the total has grown by under leastGrowth in stillDrills, and in one more for each relaysPerDrill up to mostStillDrills.
	// Those drills give the readings. A leap starts them again, except after longestClimb.
	stillDrills, relaysPerDrill, mostStillDrills = 3, 100, 16
	leastGrowth, longestClimb                    = 1.03, 32
	// A relay that has proved too little to be listed brings another drill, until it has had this many since the last Recall.
	founderCalls = 4
)

// founding is an authority's progress before the first document.
type founding struct {
	failedTries, repeated int
	turns                 int     // of groups, still to come
	claimsKbit, mostKbit  float64 // what the claims' last drill proved, and the best drill of the climb
	climb, still          int     // drills
	levelled              bool    // the total has stopped growing once
	// fullWitnesses is how many were named in the last drill that filled them, since the total levelled. A shortage
	// soon hides, because a relay that was held back asks for little more than it proved.
	fullWitnesses, witnesses int
	// Outgrown is set if the climb has ended, and these witnesses were full. The other relays' votes then follow their claims, and not their links.
	Outgrown bool
}

// founder is a relay's.
type founder struct {
	calls    int
	lineKbit float64 // set once it has failed its claim
	founded  bool    // it may be reported
}

func (r *subject) foundingLine() float64 {
	return cmp.Or(r.lineKbit, float64(weights.Kbit(r.Bandwidth)))
}

func (f *founding) climbing() bool { return f.failedTries == claimTries && f.turns == 0 }

// FoundingDrill returns this authority's next drill before the first document, or nil if it needs none now.
func (s *Survey) FoundingDrill(named []keys.ID) *Drill {
	wanting := func(r *subject) bool {
		return !r.founded || r.calls < founderCalls && r.readings.level() < weights.LeastCapacityKbit
	}
	if s.doc != nil || len(s.current) < 2 || !slices.ContainsFunc(s.current, wanting) {
		return nil
	}
	s.witnesses = len(named)
	members := make([]Member, len(s.current))
	part, most := s.start(boastMedians)
	if len(named) == 0 && part < leastBelievable {
		part, most = s.start(1)
	}
	for i, r := range s.current {
		kbit := r.foundingLine()
		if s.climbing() && r.readings.level() >= weights.LeastCapacityKbit {
			kbit = r.earned
		} else if s.climbing() {
			kbit = max(part*min(kbit, most), weights.LeastSizeKbit)
		}
		members[i] = Member{Candidate: r.Candidate, Role: Senior, EarnedKbit: uint32(kbit)}
	}
	if nameWitnesses(members, named); len(named) > 0 && s.climbing() && !s.levelled {
		leaveRoom(members)
	}
	if s.turns > 0 { // each group has its part of the witnesses, and of the fast relays
		slices.SortStableFunc(members, func(a, b Member) int {
			return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Bandwidth, b.Bandwidth))
		})
		place := 0
		members = slices.DeleteFunc(members, func(Member) bool { place++; return place%groups != s.turns-1 })
	}
	d := Plan(members, [32]byte(binary.BigEndian.AppendUint64(make([]byte, 24), s.rng.Uint64())))
	d.ofGroup, s.turns = s.turns > 0, max(0, s.turns-1)
	return d
}

// Recall gives the relays that have proved too little to be listed a fresh start, since what held them back may be over.
// They may have held the others back too, so the drills go on until all have settled again.
func (s *Survey) Recall() {
	unlistable := func(r *subject) bool { return r.founded && r.readings.level() < weights.LeastCapacityKbit }
	if !slices.ContainsFunc(s.current, unlistable) {
		return
	}
	if !slices.ContainsFunc(s.current, func(r *subject) bool { return !unlistable(r) }) {
		s.founding = founding{} // the claims' drills may have met the same trouble, and every climb starts from those
	}
	s.repeated, s.climb, s.still = 0, 0, 0
	for _, r := range s.current {
		if unlistable(r) {
			r.capacity, r.founder = capacity{}, founder{}
		} else if !s.climbing() {
			r.lineKbit = 0
		}
	}
}

// start returns the part of its line at which a relay starts the climb, and the most that a line counts for there.
func (s *Survey) start(medians float64) (part, mostKbit float64) {
	lines, total := make([]float64, len(s.current)), 0.0
	for i, r := range s.current {
		lines[i] = r.foundingLine()
	}
	mostKbit = medians * slices.Sorted(slices.Values(lines))[len(lines)/2]
	for _, line := range lines {
		total += min(line, mostKbit)
	}
	return min(1, climbFrom*s.claimsKbit/total), mostKbit
}

// leaveRoom keeps the witnesses ahead of the rest in a climb. Witnesses that
// faced only a crowd's identities would never show more than the crowd's link.
func leaveRoom(members []Member) {
	var kbit [Named + 1]float64
	for _, m := range members {
		kbit[m.Role] += float64(m.EarnedKbit)
	}
	for i, m := range members {
		if part := testedPart * kbit[Named] / kbit[Tested]; m.Role == Tested && part < 1 {
			members[i].EarnedKbit, members[i].heldBack = uint32(max(1, part*float64(m.EarnedKbit))), true
		}
	}
}

func (s *Survey) recordFounding(d *Drill, findings []finding) {
	var proved, answered, failed, short float64
	for i, f := range findings {
		if size := claimFill * float64(d.Calls[i].SizeKbit); f.proved > 0 {
			proved, answered, failed, short = proved+f.proved, answered+1, failed+count[float64](f.proved < size), short+count[float64](f.top < size)
		}
	}
	switch {
	case d.ofGroup:
		s.cutLines(d, findings, nearlyUsual)
		return
	case s.climbing():
		s.noteClimb(proved)
	case s.repeated < repeats && short > 0 && short <= max(1, failedShare*answered):
		if s.repeated++; s.repeated > 1 {
			s.cutLines(d, findings, claimFill)
		}
		return
	case failed > failedShare*answered || d.Shortage > 1-claimFill:
		s.failClaims(proved)
		return
	}
	settled := s.still >= min(stillDrills+len(findings)/relaysPerDrill, mostStillDrills)
	if (s.levelled || settled) && d.Shortage > NotableShortage {
		s.fullWitnesses = s.witnesses
	}
	s.Outgrown = (s.Outgrown || settled) && s.witnesses > 0 && s.witnesses <= s.fullWitnesses
	for i, f := range findings {
		r := s.subject(d.Calls[i].Relay.ID)
		if f.proved > 0 {
			r.note(f, s.still == 0)
		}
		if r.peaked = r.peaked && !d.Calls[i].Relay.heldBack; f.proved > 0 && !s.climbing() {
			r.readings = steadyAt(f.proved)
		}
		r.calls, r.founded = r.calls+1, r.founded || !s.climbing() || settled
	}
}

// cutLines lowers the lines of the relays whose best pairs showed under this part of their sizes.
func (s *Survey) cutLines(d *Drill, findings []finding, fill float64) {
	for i, f := range findings {
		if size := float64(d.Calls[i].SizeKbit); f.proved > 0 && f.top < fill*size {
			s.subject(d.Calls[i].Relay.ID).lineKbit = max(f.top, size/mostCut, weights.LeastSizeKbit)
		}
	}
}

func (s *Survey) failClaims(provedKbit float64) {
	if s.failedTries++; s.failedTries < claimTries {
		return
	}
	if s.claimsKbit = provedKbit; len(s.current) >= groups*leastGroup {
		s.turns = groups
	}
	for _, r := range s.current {
		r.capacity, r.founder = capacity{}, founder{}
	}
}

func (f *founding) noteClimb(provedKbit float64) {
	if f.climb < longestClimb && provedKbit > leap*f.mostKbit {
		f.still = 0
	} else if f.climb >= longestClimb || provedKbit < leastGrowth*f.mostKbit {
		f.still++
	}
	f.levelled, f.climb, f.mostKbit = f.levelled || f.still > 0, f.climb+1, max(f.mostKbit, provedKbit)
}
