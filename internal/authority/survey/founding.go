package survey

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
)

// Before the first document there is no agreed state to plan from, and no user to disturb. So each authority
// calls drills of its own. It first asks for what the relays claim. If they fall short, all start again from
// one part of their claims, which keeps the proportions behind a shared limit, and grow until the total stops.
const (
	// Claims fail a drill if over failedShare of the relays prove under claimFill of theirs. They get claimTries.
	failedShare, claimFill, claimTries = 1.0 / 8, 0.75, 2
	// A climb starts at this part of the total that the claims' last drill proved. No claim counts
	// for over boastMedians times the median there, so that a few boasters are not most of a drill.
	// If it proved under leastBelievable of the claims, they say nothing of proportions, and none counts for over the median.
	climbFrom, boastMedians, leastBelievable = 0.8, 16, 1.0 / 8
	// Until the total first stops growing, the tested relays get at most this part of the named witnesses' size.
	testedPart = 0.6
	// It ends once the total has grown by under leastGrowth in stillDrills, and in one more for each relaysPerDrill up to mostStillDrills.
	// Those drills give the readings. A leap starts them again, except after longestClimb.
	stillDrills, relaysPerDrill, mostStillDrills = 3, 100, 16
	leastGrowth, longestClimb                    = 1.03, 32
	// A relay that has proved too little to be listed brings another drill, until it has had this many.
	founderCalls = 4
	// A relay that is asked for far too much may choke, and carry far less than it could. So this many drills may ask again, and then search in between.
	searchDrills = 4
)

// founding is an authority's progress before the first document.
type founding struct {
	failedTries, searches int
	startPart             float64 // of the claims, at which the climb starts
	mostClaim             float64 // that counts there, in kbit/s
	mostKbit              float64 // that a drill of the climb has proved
	climb, still          int     // drills
	levelled              bool    // the total has stopped growing once
	outgrown              bool    // the climb ended with the witnesses full
}

// founder is a relay's.
type founder struct {
	calls int
	// If it is one of a few that failed their claims, these are the most that its best pairs have shown, and the least size that it failed.
	goodKbit, badKbit float64
	founded           bool // it may be reported
}

func (f *founding) climbing() bool { return f.failedTries == claimTries }

// settled reports whether the climb is over.
func (f *founding) settled(relays int) bool {
	return f.still >= min(stillDrills+relays/relaysPerDrill, mostStillDrills)
}

func (f *founding) searching(r *subject) bool {
	return f.searches < searchDrills && r.badKbit > 2*r.goodKbit
}

// FoundingDrill returns this authority's next drill before the first document, or nil if it needs none now.
func (s *Survey) FoundingDrill(named []keys.ID) *Drill {
	wanting := func(r *subject) bool {
		return !r.founded || s.searching(r) || r.calls < founderCalls && r.readings.level() < weights.LeastCapacityKbit
	}
	if s.doc != nil || len(s.current) < 2 || !slices.ContainsFunc(s.current, wanting) {
		return nil
	}
	members := make([]Member, len(s.current))
	for i, r := range s.current {
		kbit := cmp.Or(r.goodKbit, float64(weights.Kbit(r.Bandwidth)))
		if s.searching(r) && s.searches == 0 {
			kbit = r.badKbit
		} else if s.searching(r) {
			kbit = math.Sqrt(r.goodKbit * r.badKbit)
		}
		if s.climbing() && r.readings.level() >= weights.LeastCapacityKbit {
			kbit = r.earned
		} else if s.climbing() {
			kbit = max(s.startPart*min(kbit, s.mostClaim), weights.LeastSizeKbit)
		}
		members[i] = Member{Candidate: r.Candidate, EarnedKbit: uint32(kbit)}
	}
	if !nameWitnesses(members, named) {
		for i := range members {
			members[i].Role = Senior
		}
	} else if s.climbing() && !s.levelled {
		leaveRoom(members)
	}
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], s.rng.Uint64())
	return Plan(members, seed)
}

// leaveRoom keeps the witnesses ahead of the rest in a climb. Witnesses that
// faced only a crowd's identities would never show more than the crowd's link.
func leaveRoom(members []Member) {
	var room, wanted float64
	for _, m := range members {
		if m.Role == Named {
			room += testedPart * float64(m.EarnedKbit)
		} else {
			wanted += float64(m.EarnedKbit)
		}
	}
	for i, m := range members {
		if m.Role == Tested && wanted > room {
			members[i].EarnedKbit = uint32(max(1, float64(m.EarnedKbit)*room/wanted))
		}
	}
}

func (s *Survey) recordFounding(d *Drill, findings []finding) {
	searched := slices.ContainsFunc(s.current, s.searching)
	if !s.climbing() {
		s.cutBoasts(d, findings)
	}
	if searched {
		s.searches++
		for _, r := range s.current { // they need a drill that nobody spoils
			r.founded = false
		}
		return
	}
	var proved, answered, failed float64
	for i, f := range findings {
		if f.proved > 0 {
			proved, answered = proved+f.proved, answered+1
		}
		if f.proved > 0 && f.proved < claimFill*float64(d.Calls[i].SizeKbit) {
			failed++
		}
	}
	if !s.climbing() && (failed > failedShare*answered || d.Shortage > 1-claimFill) {
		s.failClaims(proved)
		return
	}
	if slices.ContainsFunc(s.current, s.searching) {
		return
	}
	heldBack := s.climbing() && !s.levelled
	if s.climbing() {
		s.noteClimb(proved)
		s.outgrown = (s.outgrown || s.settled(len(findings))) && d.Shortage > NotableShortage
	}
	for i, f := range findings {
		r := s.subject(d.Calls[i].Relay.ID)
		if f.proved > 0 {
			r.note(f, s.still == 0)
		}
		if heldBack && d.Calls[i].Relay.Role == Tested { // it was not asked for all that it had earned
			r.peaked = false
		}
		r.calls++
		r.founded = r.founded || !s.climbing() || s.settled(len(findings))
	}
}

// cutBoasts spares a network the climb where a few relays, which failed with every peer, may have spoiled the drill for the rest.
func (s *Survey) cutBoasts(d *Drill, findings []finding) {
	var short []int
	for i, f := range findings {
		if r := s.subject(d.Calls[i].Relay.ID); r.badKbit > 0 {
			r.goodKbit = max(r.goodKbit, f.best)
		}
		if f.proved > 0 && f.best < claimFill*float64(d.Calls[i].SizeKbit) {
			short = append(short, i)
		}
	}
	if float64(len(short)) > max(1, failedShare*float64(len(findings))) {
		return
	}
	for _, i := range short {
		r := s.subject(d.Calls[i].Relay.ID)
		r.goodKbit, r.badKbit = max(r.goodKbit, findings[i].best, weights.LeastSizeKbit), float64(d.Calls[i].SizeKbit)
	}
}

func (s *Survey) failClaims(provedKbit float64) {
	if s.failedTries++; !s.climbing() || len(s.current) == 0 {
		return
	}
	claims := make([]float64, len(s.current))
	for i, r := range s.current {
		claims[i], r.capacity, r.founder = float64(weights.Kbit(r.Bandwidth)), capacity{}, founder{}
	}
	slices.Sort(claims)
	for _, medians := range []float64{boastMedians, 1} {
		var claimed float64
		s.mostClaim = medians * claims[len(claims)/2]
		for _, claim := range claims {
			claimed += min(claim, s.mostClaim)
		}
		if s.startPart = min(1, climbFrom*provedKbit/claimed); provedKbit >= leastBelievable*claimed {
			return
		}
	}
}

func (f *founding) noteClimb(provedKbit float64) {
	switch {
	case f.climb >= longestClimb:
		f.still++
	case provedKbit > leap*f.mostKbit:
		f.still = 0
	case provedKbit < leastGrowth*f.mostKbit:
		f.still++
	}
	f.levelled = f.levelled || f.still > 0
	f.climb, f.mostKbit = f.climb+1, max(f.mostKbit, provedKbit)
}
