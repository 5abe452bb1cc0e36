package directory

import (
	"os"
	"path/filepath"
	"slices"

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
	return editionsOf(doc)
}

// editionsOf returns the authorities' keys after each handover that a consensus recalls.
func editionsOf(doc *consensus.Document) (editions [][]string) {
	for _, handover := range doc.Handovers {
		var ids []string
		for _, member := range handover.Members {
			ids = append(ids, member.ID.String())
		}
		editions = append(editions, ids)
	}
	return editions
}

// DescendsFrom reports whether these keys were once the network's authorities. They must lead to the consensus in
// force, which no false network can bring about. They must also be like a roster that it recalls, or include all who
// signed its first handover, since one authority's key alone leads to any consensus that it has signed.
func (t *Tracker) DescendsFrom(authorityKeys []string, alike func(a, b []string) bool) bool {
	var known []consensus.Authority
	for _, key := range authorityKeys {
		id, err := keys.ParseID(key)
		if err != nil {
			return false
		}
		known = append(known, consensus.Authority{ID: id})
	}
	current := t.inForce(t.view.Load())
	if current == nil || len(known) == 0 || len(current.Document.Handovers) == 0 {
		return false
	}
	doc := current.Document
	all, found := doc.Handovers[0].Signers(known)
	listed := slices.ContainsFunc(editionsOf(doc), func(edition []string) bool { return alike(authorityKeys, edition) })
	return (listed || found == all) && doc.Verify(current.Header, consensus.RosterOf(0, known)) == nil
}
