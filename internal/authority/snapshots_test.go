package authority

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

func TestMachinesThatAllGoBackAfterALongGapSignNoNumberTwice(t *testing.T) {
	n, last := allGoBack(t)
	n.skip(10 * time.Minute)
	n.start(n.members...)
	n.allPass(last)
	n.audit()
}

func TestMachinesThatAllBootFromFreshSnapshotsSignNoNumberTwice(t *testing.T) {
	n, last := allGoBack(t)
	n.reboot()
	for _, m := range n.members {
		n.says(m, "has booted since")
	}
	n.skip(10 * time.Minute)
	n.allPass(last)
	n.audit()
}

// Machines that go back with their memory see only that.
func TestAuthoritiesWhoseClocksJumpOverAVoteSkipWhatTheyMayHaveSigned(t *testing.T) {
	n := startNetwork(t, 4)
	n.allPass(0)
	n.skip(time.Minute)
	for _, m := range n.members {
		n.says(m, "its clock has jumped")
	}
	last := n.members[0].epoch()
	n.skip(10 * time.Minute)
	n.allPass(last + uint64(time.Minute/testEpoch))
	n.audit()
}

func TestOperatorsEndTheWaitAfterAPowerCut(t *testing.T) {
	n := startNetwork(t, 4)
	n.allPass(0)
	stopAll(n.members...)
	n.skip(time.Minute)
	n.reboot()
	for _, m := range n.members {
		n.says(m, "has booted since")
	}
	last := n.members[0].epoch()
	for _, m := range n.members[1:] {
		testkit.Must(m.operator().Resume())
	}
	n.allPass(last + 1)
	n.audit()
}

func TestSnapshotsFromBeforeTheFoundingFoundNothing(t *testing.T) {
	n := newNetwork(t, 1)
	m := n.members[0]
	key := testkit.Must(keys.Load(filepath.Join(m.seat.Dir, keyFile))).ID()
	check(t, os.WriteFile(filepath.Join(m.seat.Dir, unusedKeyFile), unusedKeyNote(key, time.Now().Add(-time.Minute)), 0o600))
	n.reboot()
	if err := m.running.Load().checkHistory(); !errors.Is(err, errMayHaveSigned) {
		t.Errorf("it would found a network: %v", err)
	}
}

func (n *testNetwork) skip(gap time.Duration) {
	for _, m := range n.members {
		m.skew.Add(int64(gap))
	}
}

func (n *testNetwork) reboot() {
	for _, m := range n.members {
		m.booted = time.Now()
	}
	n.start(n.members...)
}

// allGoBack leaves the authorities stopped, with no note and no relay that remembers the first history. It returns that one's last epoch.
func allGoBack(t *testing.T) (n *testNetwork, last uint64) {
	n = startNetwork(t, 4)
	n.allPass(0)
	stopAll(n.members...)
	goBack, then := n.copyFolders(), testkit.Must(directory.NewTracker(directory.TrackerConfig{Authorities: n.charter.Authorities()}))
	check(t, then.Offer(testkit.Must(testkit.Must(Load(filepath.Join(n.members[0].seat.Dir, ConfigFile))).Archived(n.members[0].epoch()))))
	n.start(n.members...)
	last = n.advance(4).Epoch
	goBack()
	n.followed.Store(then)
	return n, last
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
