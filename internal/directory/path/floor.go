package path

import (
	"math/rand/v2"

	"lanternpost/internal/directory/consensus"
)

// sparePercent of its capacity is what an entry must keep for none of its clients to spare it.
// Floors are stored, on a scale that ends at floorPercent of the capacity.
const sparePercent, floorPercent = 90, 60

// DrawFloor returns a client's floor for an entry that has this capacity now. Floors are spread evenly, so an
// entry that shrinks is spared only by the clients that would take its load past 100/sparePercent times what it was.
func DrawFloor(capacityKbit uint32, rng *rand.Rand) uint32 {
	return 1 + rng.Uint32N(1+capacityKbit/100*floorPercent)
}

// HighestFloor returns the highest floor with which a client bears an entry of this capacity.
func HighestFloor(capacityKbit uint32) uint32 {
	return max(1, uint32(uint64(capacityKbit)*floorPercent/sparePercent))
}

// Spares reports whether a client with this floor would rather use another entry than one of this capacity.
func Spares(floorKbit, capacityKbit uint32) bool { return floorKbit > HighestFloor(capacityKbit) }

// Relieves reports whether a client's second entry, for which it has this floor, may take it over from a first that has shrunk.
// Only a witness may, or whoever floods entries in turn would meet over a third more users than its share.
func Relieves(floorKbit uint32, second *consensus.Relay) bool {
	return second.EndWeight > 0 && second.IsWitness() && !Spares(floorKbit, second.CapacityKbit)
}

// Leaves reports whether a client gives an entry up for good. That can wait where sparing sheds the load.
func Leaves(doc *consensus.Document, floorKbit, capacityKbit uint32) bool {
	return capacityKbit < floorKbit/2 || capacityKbit < floorKbit && !doc.Pools().WitnessEnters
}
