package path

import (
	"slices"

	"lanternpost/internal/directory/consensus"
)

// Standby returns the path that would follow p.
func (t *Term) Standby(doc *consensus.Document, p Path) (Path, error) {
	return t.pathAvoiding(doc, p.Entry, append(slices.Clone(t.exits), p.Exit.ID))
}
