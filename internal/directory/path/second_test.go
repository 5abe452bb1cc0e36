package path

import (
	"math/rand/v2"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// unevenExits has two slow exits, which hold a tenth of the weight.
func unevenExits() *consensus.Document {
	doc := exits(4, 6, 10, 20, 60)
	for i := range doc.Relays {
		doc.Relays[i].CapacityKbit = doc.Relays[i].EndWeight
	}
	return doc
}

func presentExit(doc *consensus.Document, term *Term) consensus.Relay {
	return testkit.Must(term.Path(doc, doc.Relays[0], nil, term.began, new(Budget))).Exit
}

func TestOnlySlowExitsGetASecondWhichShowsNoExitATenthMoreUsers(t *testing.T) {
	const draws = 40_000
	doc, rng, seen := unevenExits(), rand.New(rand.NewPCG(1, 1)), map[keys.ID]float64{}
	for range draws {
		term := NewTerm(seedFrom(rng), time.Now())
		first, second := presentExit(doc, term), term.Second(doc, false)
		if seen[first.ID]++; (second != nil) != (first.EndWeight < 10) {
			t.Fatalf("an exit of weight %d has the second draw %v", first.EndWeight, second)
		}
		if second != nil {
			seen[presentExit(doc, second).ID]++
		}
		if always := term.Second(doc, true); presentExit(doc, always).ID == first.ID || always.ends != term.ends {
			t.Fatal("a second draw has the first's exit, or another end")
		}
	}
	for id, users := range seen {
		if gain := users / draws * 100 / float64(doc.Lookup(id).EndWeight); gain < 0.98 || gain > 1.14 {
			t.Errorf("an exit sees %.2f times its share of users", gain)
		}
	}
}

func TestAnExitThatSendsAUserOnGainsItNoSecondDraw(t *testing.T) {
	doc, rng := unevenExits(), rand.New(rand.NewPCG(2, 2))
	for range 1000 {
		term := NewTerm(seedFrom(rng), time.Now())
		before := term.Second(doc, false)
		term.GiveUp(presentExit(doc, term).ID, Witnessed)
		presentExit(doc, term)
		if after := term.Second(doc, false); (after == nil) != (before == nil) || after != nil && presentExit(doc, after) != presentExit(doc, before) {
			t.Fatal("leaving the first exit changed the second")
		}
	}
}

func TestANetworkWithOneExitHasNoSecond(t *testing.T) {
	if NewTerm(Seed{}, time.Now()).Second(exits(1), true) != nil {
		t.Error("it has one")
	}
}
