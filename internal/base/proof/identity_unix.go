//go:build unix && !linux

package proof

// identify leaves out the birth time, which a copy can keep on these systems.
func identify(path string) (identity, error) { return identifyByInode(path) }
