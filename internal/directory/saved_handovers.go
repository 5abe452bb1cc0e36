package directory

import (
	"os"
	"path/filepath"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// SavedHandovers returns the authorities' keys after each handover in the consensus that a state
// folder holds, or nothing if that cannot be read. The tracker that saved it has verified it.
func SavedHandovers(stateDir string) [][]string {
	data, _ := os.ReadFile(filepath.Join(stateDir, savedFile))
	saved, err := decodeUpdate(data)
	if err != nil || len(saved.items) == 0 {
		return nil
	}
	doc, err := consensus.Decode(saved.items[0].body)
	if err != nil {
		return nil
	}
	if len(saved.items) > 1 {
		if next, err := consensus.ApplyDiff(doc, saved.items[1].body); err == nil {
			doc = next
		}
	}
	return Editions(doc)
}

// Editions returns the authorities' keys after each handover that a consensus recalls.
func Editions(doc *consensus.Document) (editions [][]string) {
	for _, handover := range doc.Handovers {
		var ids []string
		for _, member := range handover.Members {
			ids = append(ids, member.ID.String())
		}
		editions = append(editions, ids)
	}
	return editions
}

// DescendsFrom reports whether a client that knew only these authorities' keys would accept the consensus in force.
func (t *Tracker) DescendsFrom(authorityKeys []string) bool {
	var known []consensus.Authority
	for _, key := range authorityKeys {
		id, err := keys.ParseID(key)
		if err != nil {
			return false
		}
		known = append(known, consensus.Authority{ID: id})
	}
	current := t.inForce(t.view.Load())
	return current != nil && len(known) > 0 && current.Document.Verify(current.Header, consensus.RosterOf(0, known)) == nil
}
