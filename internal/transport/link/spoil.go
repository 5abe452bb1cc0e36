package link

import (
	"crypto/rand"

	"lanternpost/internal/transport/cell"
)

// Spoil overwrites all but the first keep bytes of a circuit's data cells that the link may yet send or repeat.
// They keep their places and sizes, so repair and pacing go on as they would have.
// It is for a client, which neither seals cells later nor lends them to a crew.
func (l *Link) Spoil(circuit uint32, keep int) {
	spoil := func(c *cell.Cell) (rescued bool) {
		if c.Kind == cell.Data && c.Circuit == circuit {
			_, _ = rand.Read(c.Body()[min(keep, c.Len()):]) // it cannot fail
		}
		return false
	}
	l.Rescue(spoil)
	for c := range l.out.tails.All {
		spoil(c)
	}
}
