package ledger

import (
	"encoding/json"
	"slices"

	"lanternpost/internal/directory/consensus"
)

// amendedTerms returns the terms in force with agreedDestinations, and their encoding, which keeps what a later program has added.
func (s *State) amendedTerms(ballots []ballot) (Terms, []byte) {
	terms, parts := s.Terms, map[string]json.RawMessage{}
	if terms.Destinations = s.agreedDestinations(ballots); terms.Equal(s.Terms) || json.Unmarshal(s.terms, &parts) != nil {
		return s.Terms, s.terms
	}
	parts["Destinations"], _ = json.Marshal(terms.Destinations)
	encoded, _ := json.Marshal(parts)
	return terms, encoded
}

// agreedDestinations returns those in force, without each that a quorum leaves out, and with each that a quorum names.
func (s *State) agreedDestinations(ballots []ballot) []string {
	voters, backers := 0, map[string]int{}
	for _, b := range ballots {
		if terms, err := decodeTerms(b.terms); err == nil {
			voters++
			for _, destination := range slices.Compact(slices.Sorted(slices.Values(terms.Destinations))) {
				backers[destination]++
			}
		}
	}
	kept := slices.DeleteFunc(slices.Clone(s.Terms.Destinations), func(d string) bool { return voters-backers[d] >= s.Quorum() })
	all := slices.Clone(kept)
	for destination, count := range backers {
		if count >= s.Quorum() {
			all = append(all, destination)
		}
	}
	slices.Sort(all)
	if all = slices.Compact(all); len(all) > consensus.MaxDestinations { // though every charter is within the limit
		return kept
	}
	return all
}
