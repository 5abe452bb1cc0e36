// Package weights turns the authorities' measurements into the next consensus.
// It is pure and uses only integers, so every authority gets the same bytes.
package weights

import (
	"net/netip"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// Params are a network's settings. All authorities must hold the same.
type Params struct {
	Authorities  int // how many the network has, not how many voted
	EpochLength  time.Duration
	Destinations []string
	SubnetRule   bool // no two relays of a path share a /16
	// Witnesses take the weight that small exits leave as headroom, and the clients that entries shed. With none, neither happens.
	Witnesses []keys.ID
	// BeforeAccounts keeps to the rules of releases that had no accounts. It has no effect on a state that has some.
	BeforeAccounts bool
	// BeforeRestarts does the same for releases in which a weight began anew after it had been zero.
	BeforeRestarts bool

	// EntryLifetime is how long a client keeps its entry, on average. 0 means 60 days.
	EntryLifetime time.Duration
	// TierTargets are the tiers' shares to aim for, per mille, slowest first.
	// The zero value means DefaultTierTargets.
	TierTargets [consensus.MaxTiers]uint16
}

// Candidate is what a relay says of itself, in its newest valid descriptor.
type Candidate struct {
	ID                  keys.ID
	OnionKey            [32]byte
	Addr, Addr6         netip.AddrPort
	Family              keys.ID // the family's key, once proven; zero for none
	Bandwidth           int64   // bits a second; can only lower the weight
	Carries             int64   // bits a second, if it is now full at less than was measured; can only lower a vote
	WillEnter, WillExit bool
}

// Vote is one authority's view of the relays that it can reach.
type Vote struct {
	Authority keys.ID
	Reports   []Report
}

// Report says that a relay is reachable, and how it did when last probed.
type Report struct {
	ID           keys.ID
	CapacityKbit uint32 // 0 if not measured yet
	Served       uint16 // per mille of the last round of service probes
	ServedEpoch  uint64 // the epoch in which that round began; 0 if there was none
	EarnedKbit   uint32 // what the next drill may ask of it; 0 if no drill has shown that
	ProvedKbit   uint32 // in the last drill: 1 if it took no part, and 0 if that drill says nothing of it
	ProvedEpoch  uint64 // of that drill, which is the same in all of a vote's reports
	Detoured     bool   // it answers this authority only through other relays
}

// Input is what the authorities agreed on for one epoch. Order does not matter.
type Input struct {
	Start      time.Time
	Skip       uint64      // how many epochs' numbers to leave out
	Candidates []Candidate // one for each relay; leave out those that are leaving
	Votes      []Vote      // one for each authority, a quorum or more
}
