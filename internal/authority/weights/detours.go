package weights

import (
	"time"

	"lanternpost/internal/directory/consensus"
)

// regainingTime lets an entry climb back from the least capacity, even if only one hourly drill in four is held.
const regainingTime = 7 * 24 * time.Hour

// Detour is when the authorities last reached an entry only through others, in Unix seconds. It is 0 once that no longer matters.
type Detour struct{ At int64 }

// markUnmeasured marks the entries that more than f authorities cannot call to drills, until they have had time to prove their lines again.
// Such an entry loses its capacity, or a cheat could prove one line under many identities. The mark only keeps that from driving its clients away.
func markUnmeasured(members []member, doc *consensus.Document, faulty int) {
	for i := range members {
		m, detoured := &members[i], 0
		for _, report := range m.reports {
			if report.Detoured {
				detoured++
			}
		}
		if detoured > faulty {
			m.Detour.At = doc.Start.Unix()
		}
		if m.Side != consensus.Entry || doc.Start.Sub(time.Unix(m.Detour.At, 0)) > regainingTime {
			m.Detour = Detour{}
		}
		if m.Detour != (Detour{}) {
			doc.Relays[i].MarkUnmeasured()
		}
	}
}
