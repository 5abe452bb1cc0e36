package weights

import "lanternpost/internal/directory/consensus"

const (
	// All entries together shed at most shedRation of the clients in an entry's lifetime. A client that is shed
	// meets its second entry, so this is how many more users than its share a relay can meet by flooding the others.
	shedRation = Whole / 14
	// An entry that has kept this percentage of its capacity sheds nobody, so noise does not use up the ration.
	shedsUnderPercent = 80
	// Beside its headroom for bursts of entryBurstKbit, a shrunken entry may have fullerPercent of its former load.
	entryBurstKbit, fullerPercent = 6000, 140
	// A brief high brings an entry few clients, so its highest capacity follows a rise over about this many epochs.
	risingEpochs = 24
)

// Shedding is an entry's account of the clients that it has sent through their second entry.
type Shedding struct {
	// Its highest capacity in bits a second, and its highest EntryShare, which other entries' outages can
	// pull down while its clients stay. Both fade as those clients expire.
	Capacity, Clients uint64
	// Granted is what it has had of the ration. It may shed those clients again for nothing.
	Granted uint64
}

// shed has each entry that has shrunk send clients away, as far as the ration allows. journal/balance.md has the measurements.
func shed(params Params, state State, members []member, relays []consensus.Relay) {
	lifetime, spent := params.entryLifetime(), uint64(0)
	// Clients expire while their entry is away, too.
	unexpired := func(r *Record) uint64 {
		return r.Shedding.Granted - consensus.MulDiv(r.Shedding.Granted, min(state.Epoch-r.ListedEpoch, lifetime), lifetime)
	}
	for i := range state.Records {
		spent += unexpired(&state.Records[i])
	}
	fade := func(peak, now uint64) uint64 { return max(peak, now) - (max(peak, now)-now)/lifetime }
	gradual := state.keepsAccounts()
	wanted, lacking := make([]uint64, len(members)), uint64(0)
	for i := range members {
		m, s := &members[i], &members[i].Shedding
		capacity := 1000 * uint64(m.CapacityKbit)
		if gradual && capacity > s.Capacity {
			s.Capacity += (capacity - s.Capacity + risingEpochs - 1) / risingEpochs
		} else {
			s.Capacity = fade(s.Capacity, capacity)
		}
		s.Clients = fade(s.Clients, m.EntryShare)
		wanted[i], s.Granted = consensus.MulDiv(s.Clients, excessPercent(capacity, s.Capacity), 100), unexpired(&m.Record)
		// Those that replace the clients that it is shedding now are shed in their turn.
		expired := (s.Granted - min(s.Granted, wanted[i])) / lifetime
		s.Granted, spent = s.Granted-expired, spent-expired
		lacking += wanted[i] - min(wanted[i], s.Granted)
	}
	left := min(lacking, shedRation-min(shedRation, spent))
	for i := range members {
		s := &members[i].Shedding
		if wanted[i] > s.Granted {
			s.Granted += consensus.MulDiv(wanted[i]-s.Granted, left, lacking)
		}
		if percent := consensus.MulDiv(min(wanted[i], s.Granted), 100, max(s.Clients, 1)); percent > 0 {
			relays[i].MarkShed(uint8(percent))
		}
	}
}

// excessPercent returns how many of its clients an entry should shed. A large one
// may run fuller than a small one, since its load varies less, and that leaves more of the ration.
func excessPercent(capacity, highest uint64) uint64 {
	kept, borne := 100*capacity/highest, fullerPercent*(capacity-headroom(capacity, entryBurstKbit))/highest
	return min(100-min(borne, 100), 3*(shedsUnderPercent-min(kept, shedsUnderPercent)))
}
