package engine

import (
	"bytes"
	"slices"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

type founders struct {
	text
	members []keys.ID
}

func (f founders) Members() []keys.ID { return f.members }

// The founder that goes comes after this one among the validators, and its successor before.
func TestAFoundersVoteStillCountsAfterAnotherIsReplaced(t *testing.T) {
	var others []keys.ID
	for i := range byte(64) {
		others = append(others, keys.FromSeed([32]byte{2, i}).ID())
	}
	slices.SortFunc(others, func(a, b keys.ID) int { return bytes.Compare(publicKey(a).Address(), publicKey(b).Address()) })
	cfg := testkit.Must(openLog(t.TempDir(), "test")).cfg
	for _, other := range []keys.ID{others[len(others)-1], others[0]} {
		cfg.Genesis, cfg.Peers = founders{members: []keys.ID{soleMember.ID(), other}}, []Peer{{ID: soleMember.ID()}, {ID: other}}
		l := testkit.Must(Open(cfg))
		func() {
			defer testkit.Must(l.startNode()).stop()
			testkit.Eventually(t, "it to hold a vote of its own", func() bool { return len(evidenceOf(l.machine.Load(), soleMember.ID()).Votes) > 0 })
		}()
	}
}
