package authority

import (
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

func TestMachinesThatAllGoBackAfterALongGapSignNoNumberTwice(t *testing.T) {
	allGoBackAfter(t, 10*time.Minute)
}

// allGoBackAfter leaves no note and no relay that remembers the first history. Only the clocks have gone on.
func allGoBackAfter(t *testing.T, gap time.Duration) {
	n := startNetwork(t, 4)
	n.allPass(0)
	stopAll(n.members...)
	goBack, then := n.copyFolders(), testkit.Must(directory.NewTracker(directory.TrackerConfig{Authorities: n.charter.Authorities()}))
	check(t, then.Offer(testkit.Must(testkit.Must(Load(filepath.Join(n.members[0].seat.Dir, ConfigFile))).Archived(n.members[0].epoch()))))
	n.start(n.members...)
	last := n.advance(4).Epoch
	goBack()
	n.followed.Store(then)
	for _, m := range n.members {
		m.skew.Store(int64(gap))
	}
	n.start(n.members...)
	n.allPass(last)
	n.audit()
}

func TestRelaysThatLackTheEpochAfterASkipStillVouchForADisk(t *testing.T) {
	for epoch, vouches := range map[uint64]bool{77: false, 78: true} {
		g, relay, _ := registeredRelay()
		g.setShown(relay.ID, shown{epoch: epoch})
		g.checked(relay.Candidate(), answered, time.Now())
		doc := &consensus.Document{Epoch: 100, Length: time.Hour, Relays: []consensus.Relay{{ID: relay.ID, CapacityKbit: 1000}}}
		if _, most := g.vouchers(doc, doc.Epoch, 20, true); most != vouches {
			t.Errorf("a relay at epoch %d vouches for epoch 100: %v", epoch, most)
		}
	}
}
