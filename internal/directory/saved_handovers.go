package directory

import (
	"os"
	"path/filepath"

	"lanternpost/internal/directory/consensus"
)

// SavedHandovers returns the authorities' keys after each handover in the consensus that a state
// folder holds, or nothing if that cannot be read. The tracker that saved it has verified it.
func SavedHandovers(stateDir string) (editions [][]string) {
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
	for _, handover := range doc.Handovers {
		var keys []string
		for _, member := range handover.Members {
			keys = append(keys, member.ID.String())
		}
		editions = append(editions, keys)
	}
	return editions
}
