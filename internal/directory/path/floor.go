package path

import "math/rand/v2"

// floorPercent of its capacity is what an entry must keep for none of its clients to leave.
const floorPercent = 60

// DrawFloor returns the published capacity under which a client leaves an entry that has this
// one now. Floors are spread evenly, so an entry that shrinks loses only the clients
// that would take its load past 100/floorPercent times what it was.
func DrawFloor(capacityKbit uint32, rng *rand.Rand) uint32 {
	return 1 + rng.Uint32N(1+capacityKbit/100*floorPercent)
}
