package client

import (
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

// sparesFirst reports whether the user's terms begin at its second entry, because the first has shrunk and the second
// may relieve it. Only the consensus can bring that about. It takes no draw, so the user meets no further entry.
func sparesFirst(listed []*guard) bool {
	return len(listed) > 1 && !listed[0].Borne && path.Spares(listed[0].FloorKbit, &listed[0].relay) && path.Relieves(&listed[1].relay)
}

// stopSparing follows a stall at g. If that is the second entry, the user bears its first from now on.
// Detours lead only away from the first, so the second could otherwise stall each term until one draws its accomplice.
func (u *User) stopSparing(g *guard, doc *consensus.Document) {
	if listed := u.listedGuards(doc); sparesFirst(listed) && listed[1] == g {
		listed[0].Borne = true
		u.saveSoon()
	}
}
