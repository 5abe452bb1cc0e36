package ledger

import (
	"slices"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// Rosters returns the authorities and addresses that a quorum has named, oldest first. The last may not be signed yet.
func (s *State) Rosters() (rosters []consensus.Roster) {
	handovers := s.handovers()
	if s.Signing() {
		handovers = s.unsigned.Handovers
	}
	for _, handover := range handovers {
		rosters = append(rosters, handover.Roster)
	}
	if s.Signing() && s.handover != nil {
		rosters = append(rosters, s.handover.Roster)
	}
	return rosters
}

// handovers returns those that the next document carries.
func (s *State) handovers() (list []consensus.Handover) {
	if parent := s.Latest(); parent != nil {
		list = parent.Handovers
	}
	if s.handover != nil {
		list = append(slices.Clone(list[max(0, len(list)+1-consensus.MaxHandovers):]), *s.handover)
	}
	return list
}

// nextHandover returns the handover to sign along with doc, or nil if neither the members
// nor their addresses change. An address changes when a quorum names the same new one.
func (s *State) nextHandover(doc *consensus.Document, members []keys.ID, ballots []ballot) *consensus.Handover {
	last, next := doc.Roster(consensus.Roster{}), consensus.Roster{Epoch: doc.Epoch + 1}
	for _, id := range members {
		member := last.Lookup(id)
		named := func(b ballot) []string { return []string{consensus.RosterOf(0, b.vote.Authorities).Lookup(id).Address} }
		for _, address := range backed(ballots, s.Quorum(), named) {
			if address == "" || address == member.Address {
				continue
			}
			if member.Address != "" {
				member.Moved = next.Epoch
			}
			member.Address = address
		}
		member.ID = id
		next.Members = append(next.Members, member)
	}
	if slices.Equal(next.Members, last.Members) {
		return nil
	}
	return &consensus.Handover{Roster: next}
}

func authoritiesOf(members []keys.ID) []consensus.Authority {
	list := make([]consensus.Authority, len(members))
	for i, id := range members {
		list[i].ID = id
	}
	return list
}
