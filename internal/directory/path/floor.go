package path

import (
	"math/rand/v2"

	"lanternpost/internal/directory/consensus"
)

// floorPercent of an entry's capacity is the highest floor.
const floorPercent = 60

// DrawFloor returns a client's floor for an entry that has this capacity now. Floors are
// spread evenly, so an entry that shrinks loses its clients in proportion to the fall.
func DrawFloor(capacityKbit uint32, rng *rand.Rand) uint32 {
	return 1 + rng.Uint32N(1+capacityKbit/100*floorPercent)
}

// Spares reports whether a client with this floor is among those that an entry sheds. The floor's
// last two digits decide, so an entry that sheds again and again sends the same clients away each time.
func Spares(floorKbit uint32, entry *consensus.Relay) bool {
	return floorKbit%100 < uint32(entry.Shed())
}

// Relieves reports whether a client's second entry may take it over from a first that sheds it.
// Only a witness may, so that no stranger meets more users by flooding entries.
func Relieves(second *consensus.Relay) bool {
	return second.EndWeight > 0 && second.IsWitness() && second.Shed() == 0
}

// Leaves reports whether a client gives an entry up for good. That can wait where sparing sheds the load.
func Leaves(doc *consensus.Document, floorKbit uint32, entry *consensus.Relay) bool {
	shrunk := entry.CapacityKbit < floorKbit/2 || entry.CapacityKbit < floorKbit && !doc.Pools().WitnessEnters
	return shrunk && !entry.IsUnmeasured()
}
