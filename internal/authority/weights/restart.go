package weights

import "slices"

// Restart has the most with which each of a relay's weights may return from zero, so that none outgrows the limit by passing through it.
// Zero means that the relay has never had that weight, and starts like a newcomer.
type Restart struct{ End, Middle uint32 }

// after follows an epoch that has listed the relay with these weights.
func (r Restart) after(end, middle uint32) Restart {
	return Restart{restartAfter(r.End, end), restartAfter(r.Middle, middle)}
}

// restartAfter keeps the last weight. One that had dwindled may grow meanwhile, as far as any newcomer's.
func restartAfter(most, weight uint32) uint32 {
	if weight > 0 {
		return weight
	}
	return max(most, min(grown(most), StarterWeight))
}

// restartWeight is the first weight of a position in which a relay had none when it was last listed.
func restartWeight(full, most uint32) uint32 {
	if most == 0 {
		return startingWeight(full)
	}
	return min(startingWeight(full), most)
}

// keepsRestarts reports whether the state follows that rule.
func (s State) keepsRestarts() bool {
	return slices.ContainsFunc(s.Records, func(r Record) bool { return r.Restart != Restart{} })
}
