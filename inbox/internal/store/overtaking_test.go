package store

import (
	"errors"
	"math/rand/v2"
	"testing"

	"lanternpost/internal/testkit"
)

// All the owners share one verdict. Some deletions are an earlier release's, which keeps no list.
func TestOnlyItsOwnStreamsDeletionOutdatesARecentHorizon(t *testing.T) {
	t.Parallel()
	p, random := start(t, newMemory(), roomy), rand.New(rand.NewPCG(5, 5))
	var places []Place
	var owners []byte
	for unlisted := -1; len(places) < 4*overtakersKept; {
		testkit.Must(0, p.shards[0].lane.change(t.Context(), operation{}, func(x *txn) {
			places, owners = append(places, x.Head), append(owners, byte(random.IntN(40)))
			deleted := [16]byte{14: owners[len(owners)-1]}
			if x.overtake(deletionVerdicts, deleted); random.IntN(50) == 0 {
				x.delete(overtakersKey(deletionVerdicts, deleted))
				unlisted = len(places) - 1
			}
			for owner := range byte(40) {
				for since, overtaken := len(places)-1, false; since >= 0; since-- {
					overtaken = overtaken || owners[since] == owner
					want := overtaken || since <= unlisted || since < len(places)-overtakersKept
					if err := x.checkNotOvertaken(deletionVerdicts, [16]byte{14: owner}, &knownPlace{place: places[since]}); errors.Is(err, ErrOutdated) != want {
						t.Errorf("after %d deletions, the horizon from before number %d gives %v", len(places), since+1, err)
						return
					}
				}
			}
		}))
	}
}
