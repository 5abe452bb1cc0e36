package authority

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// The second release wrote these checkpoints of four authorities: after an epoch's votes, and after its signatures.
// Each one's last vote and write-ahead log are from between the two, when it had precommitted the signatures.
const midVote = "testdata/release-2-mid-vote"

// upgradeFrom returns stopped authorities with these checkpoints.
func upgradeFrom(t *testing.T, checkpoints ...string) *testNetwork {
	n := &testNetwork{t: t, byID: map[keys.ID]*testRelay{}, seen: map[uint64]*consensus.Document{}}
	n.charter = testkit.Must(LoadCharter(filepath.Join(midVote, CharterFile)))
	n.charter.Epoch = config.Duration(testEpoch)
	for i, name := range checkpoints {
		read := func(suffix string) []byte {
			return testkit.Must(os.ReadFile(filepath.Join(midVote, fmt.Sprint(i+1, suffix))))
		}
		m, key := &testMember{seat: newSeat(t)}, filepath.Join(t.TempDir(), keyFile)
		check(t, os.WriteFile(key, read(".key"), 0o600))
		m.seat.Identity = testkit.Must(keys.Load(key))
		n.members, n.charter.Members[i] = append(n.members, m), testkit.Must(Init(m.seat))
		for path, data := range map[string][]byte{
			"checkpoint.json": testkit.Must(os.ReadFile(filepath.Join(midVote, name+".json"))),
			"last-vote.json":  read(".last-vote.json"),
			"wal/wal":         testkit.Must(io.ReadAll(testkit.Must(gzip.NewReader(bytes.NewReader(read(".wal.gz")))))),
		} {
			check(t, config.WriteAtomic(filepath.Join(m.stateDir(), "log", path), data, 0o600))
		}
	}
	for _, m := range n.members {
		check(t, n.charter.Save(m.seat.Dir))
	}
	return n
}

// prepareRelays sets the members' clocks to the end of the first one's consensus, and has its relays up. It returns its epoch.
func (n *testNetwork) prepareRelays() uint64 {
	first := n.members[0]
	first.prober = new(testNetwork) // which knows no relay
	n.start(first)
	last, header := first.running.Load().agreed.value().Latest(), first.running.Load().archive.newestHeader()
	first.stop()
	for _, listed := range last.Relays {
		n.byID[listed.ID] = &testRelay{}
		n.byID[listed.ID].capacity.Store(int64(listed.CapacityKbit) * 1000)
	}
	for _, m := range n.members {
		m.prober = remembering{n, header}
		m.skew.Store(int64(time.Until(last.Start.Add(last.Length))))
	}
	return last.Epoch
}

func (n *testNetwork) carriesOn() {
	epoch := n.prepareRelays()
	n.start(n.members...)
	n.awaitEpoch(epoch + 2)
}

func (n *testNetwork) awaitEpoch(epoch uint64) {
	for _, m := range n.members {
		testkit.Eventually(n.t, "later epochs", func() bool { return m.epoch() >= epoch })
	}
	n.audit()
}

func TestAnUpgradeCarriesOnFromSignaturesThatOneAuthorityHadCommitted(t *testing.T) {
	t.Parallel()
	n := upgradeFrom(t, "signatures", "votes", "votes", "votes")
	n.carriesOn()
}

// All four are locked on signatures of a document that none holds, and that only the second release can make.
func TestAnUpgradeVotesAgainIfNoAuthorityHadCommittedTheSignatures(t *testing.T) {
	t.Parallel()
	upgradeFrom(t, "votes", "votes", "votes", "votes").carriesOn()
}

// The one that is down may have published that epoch.
func TestAnUpgradeInMidVoteWaitsForEveryAuthority(t *testing.T) {
	t.Parallel()
	n := upgradeFrom(t, "votes", "votes", "votes", "signatures")
	n.prepareRelays()
	n.start(n.members[:3]...)
	testkit.Eventually(t, "one that has all the precommits to say what to do", func() bool {
		return slices.ContainsFunc(n.members[:3], func(m *testMember) bool { return strings.Contains(n.status(m).Trouble, "start every authority") })
	})
	time.Sleep(3 * testEpoch)
	n.start(n.members[3])
	n.awaitEpoch(n.members[3].epoch() + 2)
}
