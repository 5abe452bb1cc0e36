package page

import (
	"slices"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// Agreement is how the authorities are getting on.
type Agreement struct {
	// Absent are those that were silent, or not voting, when they were last asked.
	Absent []keys.ID
	// Stalled is why the next consensus has not been agreed, if that is known.
	Stalled string
}

// council is an Agreement, ready for showing.
type council struct {
	Absent        []string
	Total, Quorum int
	Spare         int // how many more can fail; below 0 if too many have
	Stalled       string
}

func (p *Page) council() council {
	c := council{Total: len(p.cfg.Authorities), Quorum: consensus.Quorum(len(p.cfg.Authorities))}
	if p.cfg.Agreement != nil {
		agreement := p.cfg.Agreement()
		c.Stalled = agreement.Stalled
		for _, a := range p.cfg.Authorities {
			if slices.Contains(agreement.Absent, a.ID) {
				c.Absent = append(c.Absent, p.cfg.nameOf(a))
			}
		}
	}
	c.Spare = c.Total - len(c.Absent) - c.Quorum
	return c
}

func (cfg Config) nameOf(a consensus.Authority) string {
	if name := cfg.Names[a.ID]; name != "" {
		return name
	}
	return a.Address
}
