package client

import (
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

func (g *guard) shrunken() bool { return path.Spares(g.FloorKbit, g.relay.CapacityKbit) }

// sparesFirst reports whether the user's terms begin at its second entry, because the first has shrunk and the second
// has not. Only the consensus can bring that about. It takes no draw, so the user meets no further entry.
func sparesFirst(listed []*guard) bool {
	return len(listed) > 1 && listed[0].shrunken() && !listed[1].shrunken() && listed[1].relay.EndWeight > 0
}

// stopSparing follows a stall at g. If that is the second entry, the user bears its first at the present capacity.
// Detours lead only away from the first, so the second could otherwise stall each term until one draws its accomplice.
func (u *User) stopSparing(g *guard, doc *consensus.Document) {
	if listed := u.listedGuards(doc); sparesFirst(listed) && listed[1] == g {
		listed[0].FloorKbit = path.HighestFloor(listed[0].relay.CapacityKbit)
		u.saveSoon()
	}
}
