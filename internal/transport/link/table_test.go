package link

import (
	"math/rand/v2"
	"testing"
)

func TestTheTableOfLinksAgreesWithAMap(t *testing.T) {
	links := []*Link{{}, {}}
	for seed := range uint64(200) {
		var table linkTable
		random, model, ids := rand.New(rand.NewPCG(seed, 1)), map[uint32]*Link{}, uint32(4+seed)
		for range 600 {
			if id, l := random.Uint32N(ids), links[random.IntN(2)]; random.IntN(2) == 0 {
				table.set(id, l)
				model[id] = l
			} else if table.remove(id, l); model[id] == l {
				delete(model, id)
			}
			if id := random.Uint32N(ids); table.get(id) != model[id] || table.used != len(model) {
				t.Fatalf("seed %d: they differ at id %d, with %d and %d ids", seed, id, table.used, len(model))
			}
		}
	}
}
