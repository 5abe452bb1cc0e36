package path

import "math/rand/v2"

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

// Leaves reports whether such a client gives the entry up for good. Sparing it sheds the load, so that can wait.
func Leaves(floorKbit, capacityKbit uint32) bool { return capacityKbit < floorKbit/2 }
