package relayd

import "slices"

const (
	// A claim rests on this many looks, of which leastFull must have found the relay full.
	claimLooks, leastFull = 12, 4
	// A rate or a share of the CPU has fallen once it is under this part of what it was.
	clearlyLess = 0.8
	// A relay claims a little under what it carried at best, as a drill would read it.
	claimedPart = 0.9
	// One claim leaves at least this part of the published capacity, so that clients who can spare their entry do not leave it.
	leastKept = 0.4
)

// look is what a relay did in about a second.
type look struct {
	carried    float64 // bits a second in the busier direction, whoever sent them
	cores      float64 // that the process used
	full       bool    // bulk waited, though the bandwidth setting had room for it
	shortOfCPU bool
}

// claim decides whether a relay says that it carries less than its published capacity. It says so only while that lasts,
// so whoever fakes the signs must keep it up. journal/true-claims.md has the designs that lost.
type claim struct {
	looks     []look // oldest first
	mostCores float64
	had       int64 // the published capacity, from before the claim could lower it
	rate      int64 // in bits a second, or 0 if the relay has nothing to say
}

// note takes a look, and the published capacity in bits a second, which is 0 for a relay that is not listed.
func (c *claim) note(l look, published int64) {
	// Anyone can make work for a CPU, but only the machine can give the relay less of it.
	c.mostCores = min(max(c.mostCores, l.cores), 1)
	l.full = l.full && (!l.shortOfCPU || l.cores < clearlyLess*c.mostCores)
	c.looks = append(c.looks[max(0, len(c.looks)-claimLooks+1):], l)

	carried, limited := c.limit()
	rate := max(claimedPart*carried, leastKept*float64(published), minBandwidth)
	if c.rate == 0 {
		c.had = published
	}
	switch said := float64(c.rate); {
	case !limited || carried >= clearlyLess*float64(c.had):
		c.rate = 0
	case rate < clearlyLess*said || clearlyLess*rate > said: // each change costs a descriptor
		c.rate = int64(rate)
	}
}

// limit returns the most that the relay has lately carried, and whether it was asked for more.
func (c *claim) limit() (carried float64, limited bool) {
	var rates []float64
	full := 0
	for _, l := range c.looks {
		rates = append(rates, l.carried)
		if l.full {
			full++
		}
	}
	if len(rates) < claimLooks || full < leastFull {
		return 0, false
	}
	slices.Sort(rates)
	return rates[len(rates)-2], true // the highest may be a drill's, whose padding takes less CPU than users' traffic
}
