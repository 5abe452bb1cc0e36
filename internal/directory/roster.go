package directory

import "lanternpost/internal/directory/consensus"

// roster is the newest authorities that a tracker knows of.
type roster struct {
	consensus.Roster
	authorities []consensus.Authority // with the addresses to use
}

// Authorities returns the network's authorities: those that the tracker was given, or
// those that they have handed over to since. The caller must not change them. It never blocks.
func (t *Tracker) Authorities() []consensus.Authority { return t.roster.Load().authorities }

// signers returns the authorities whose word counts for what follows held, which may be nil.
func (t *Tracker) signers(held *edition) consensus.Roster {
	given := consensus.RosterOf(t.cfg.Epoch, t.cfg.Authorities)
	if held == nil {
		return given
	}
	return held.Document.Roster(given)
}

// learnRoster follows the handovers of a genuine document. It needs mu.
func (t *Tracker) learnRoster(doc *consensus.Document) {
	known := t.roster.Load()
	next := roster{Roster: doc.Roster(known.Roster)}
	if next.Epoch == known.Epoch {
		return
	}
	given := t.signers(nil)
	for _, member := range next.Members {
		member.Address = addressBy(given, member)
		next.authorities = append(next.authorities, member.Authority)
	}
	t.roster.Store(&next)
}

// addressBy returns where a network file has a member. It may know a better way than the other authorities do, until the member moves.
func addressBy(file consensus.Roster, member consensus.Member) string {
	if address := file.Lookup(member.ID).Address; address != "" && member.Moved <= file.Epoch {
		return address
	}
	return member.Address
}
