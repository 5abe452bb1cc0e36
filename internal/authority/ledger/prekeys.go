package ledger

import (
	"cmp"
	"maps"
	"slices"

	"lanternpost/internal/directory/consensus"
)

// agreedPrekeys returns those that more than faulty votes carry, so an honest authority
// has fetched each. Clients check the inbox's signature.
func agreedPrekeys(ballots []ballot, faulty int) (agreed [][]byte) {
	voters := map[string]int{}
	for _, b := range ballots {
		carried := map[string]bool{}
		for _, prekey := range b.vote.Prekeys {
			carried[string(prekey)] = len(prekey) > 0 && len(prekey) <= consensus.MaxPrekeySize
		}
		for prekey, wellFormed := range carried {
			if wellFormed {
				voters[prekey]++
			}
		}
	}
	mostVotersFirst := func(a, b string) int { return cmp.Or(voters[b]-voters[a], cmp.Compare(a, b)) }
	for _, prekey := range slices.SortedFunc(maps.Keys(voters), mostVotersFirst) {
		if voters[prekey] > faulty && len(agreed) < consensus.MaxPrekeys {
			agreed = append(agreed, []byte(prekey))
		}
	}
	return agreed
}
