package ledger

import (
	"reflect"
	"testing"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

func TestAPrekeyIsListedOnlyIfAnHonestAuthorityFetchedIt(t *testing.T) {
	c := newCouncil(4, 9)
	state := c.step(c.step(c.genesis))
	all, half, lie, huge := []byte("z: all"), []byte("half"), []byte("lie"), make([]byte, consensus.MaxPrekeySize+1)
	var ballots [][]byte
	for i, prekeys := range [][][]byte{{all, half, huge, {}}, {all, half, huge, {}}, {all}, {lie, lie, all}} {
		vote := c.honest
		vote.Prekeys = prekeys
		ballots = append(ballots, state.Vote(c.members[i], vote))
	}
	doc := c.step(testkit.Must(state.Next(Bundle(ballots)))).Latest()
	whole, patched := testkit.Must(consensus.Decode(doc.Encode())), testkit.Must(consensus.ApplyDiff(state.Latest(), consensus.Diff(state.Latest(), doc)))
	for _, got := range []*consensus.Document{whole, patched} {
		if !reflect.DeepEqual(got.Prekeys, [][]byte{all, half}) || got.Hash() != doc.Hash() {
			t.Errorf("listed %q", got.Prekeys)
		}
	}
	whole = testkit.Must(consensus.Decode(doc.Encode()))
	whole.Prekeys[1] = lie
	if whole.Hash() == doc.Hash() {
		t.Error("the signatures do not cover the prekeys")
	}
}
