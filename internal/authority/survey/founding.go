package survey

import (
	"slices"
	"time"

	"lanternpost/internal/authority/weights"
)

const (
	// Claims are false if this part of the relays, by number, proved less than claimFill of theirs.
	falseClaimShare, claimFill = 1.0 / 8, 0.75
	// A founding ends when its sizes stand still, but takes this many more drills if
	// the readings are noisy. Clients keep the entries that they draw from its result.
	noisyFoundingDrills = 4
	// Otherwise it ends once both of these have passed.
	foundingLimit, leastFoundingDrills = 80 * time.Second, 10
	// Sizes fall much faster than they grow, so a founding is forgiven this many spoiled drills,
	// and measures relays that it could not list this many times more.
	maxSpoiled, maxRetries = 2, 3
)

// founder is a relay's progress before the first document.
type founder struct {
	firstDrill time.Time
	founded    bool // it may be reported
}

// secondTries counts those that a founding has used.
type secondTries struct{ spoiled, retries int }

// startingSize is the most that a founder is first asked for. That is all it claims, unless claims have
// proved false. Then it is the median, and sizes grow from there, so that no boaster is most of a drill.
func (s *Survey) startingSize() float64 {
	if s.doc != nil || !s.claimsRefuted {
		return float64(s.config.Bandwidth) / 1000
	}
	claims := make([]float64, len(s.current))
	for i, r := range s.current {
		claims[i] = r.claim()
	}
	slices.Sort(claims)
	return claims[len(claims)/2]
}

// foundsAlone reports whether a new network is so small that one batch holds it
// all. That is a drill too, with the authority as its only witness.
func (s *Survey) foundsAlone() bool {
	var total float64
	for _, r := range s.current {
		total += r.claim()
	}
	return len(s.current) <= MaxBatch && total <= s.batchKbit() && s.founding()
}

func (s *Survey) founding() bool {
	return slices.ContainsFunc(s.current, func(r *subject) bool { return !r.founded })
}

// refuteClaims starts a founding again if too many relays fell far short of what they claim.
func (s *Survey) refuteClaims(d *Drill, counts []Count, findings []finding) bool {
	var judged, short float64
	for i, f := range findings {
		if f.judged && counts[i].ReceivedKbit != nil {
			judged++
			if f.strict < claimFill*d.sizes[i] {
				short++
			}
		}
	}
	if s.claimsRefuted || short <= falseClaimShare*judged {
		return false
	}
	s.claimsRefuted = true
	for _, r := range d.relays {
		if !r.founded {
			r.capacity = capacity{}
		}
	}
	return true
}

// setAside reports whether to ignore a drill, because most relays proved under half of their sizes.
func (s *Survey) setAside(d *Drill, findings []finding) bool {
	failed := 0
	for i, f := range findings {
		if f.strict < d.sizes[i]/2 {
			failed++
		}
	}
	if failed <= len(findings)/2 || s.spoiled == maxSpoiled {
		return false
	}
	s.spoiled++
	for _, r := range d.relays {
		r.calls--
	}
	return true
}

// retryUnlisted starts again with the relays that have proved too little, if the first document needs them.
func (s *Survey) retryUnlisted() {
	unlisted := slices.DeleteFunc(slices.Clone(s.current), func(r *subject) bool { return s.estimate(r) >= weights.LeastCapacityKbit })
	missing := s.config.FoundingRelays - (len(s.current) - len(unlisted))
	if s.founding() || missing <= 0 || missing > len(unlisted) || s.retries == maxRetries {
		return
	}
	s.retries++
	for _, r := range unlisted {
		r.capacity, r.founder = capacity{}, founder{}
	}
}

// settleFounding lets the relays of a drill be reported, once another would be much the same.
func (s *Survey) settleFounding(d *Drill) {
	asked, growing := sum(d.sizes), false
	var proved, short float64
	for i, r := range d.relays {
		proved += s.proved(r)
		growing = growing || !r.peaked && len(r.readings) > 0 && margin*s.proved(r) < min(r.claim(), asked/2)
		if r.short {
			short += d.sizes[i]
		}
	}
	if !s.claimsRefuted {
		s.foundingKbit = max(s.foundingKbit, margin*asked)
	}
	s.stillDrills++
	if growing || proved > (1+trialShare)*s.foundingKbit {
		s.stillDrills = 0
	}
	s.foundingKbit = proved
	still := s.stillDrills > noisyFoundingDrills || s.stillDrills > 0 && short < smallTrialShare*asked
	for _, r := range d.relays {
		if r.firstDrill.IsZero() {
			r.firstDrill = d.Start
		}
		late := r.calls >= leastFoundingDrills && d.Start.Sub(r.firstDrill) >= foundingLimit
		r.founded = r.founded || still && len(r.readings) > 0 || late
	}
	s.retryUnlisted()
}
