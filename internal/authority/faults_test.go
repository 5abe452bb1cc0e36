package authority

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/config"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// away is more epochs than the log keeps blocks for.
const away = 4

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEpochsGoOnWithOneAuthority(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*testNetwork, *testMember){
		"stopped": func(n *testNetwork, m *testMember) {
			m.stop()
			n.advance(away)
			n.start(m)
		},
		"cut off": func(n *testNetwork, m *testMember) {
			m.frozen.set(true)
			n.advance(away)
			m.frozen.set(false)
		},
		"wiped": func(n *testNetwork, m *testMember) {
			m.stop()
			check(n.t, os.RemoveAll(m.stateDir()))
			n.advance(1)
			n.start(m)
		},
		"restored from an old disk": func(n *testNetwork, m *testMember) {
			backup := filepath.Join(n.t.TempDir(), "state")
			m.stop()
			check(n.t, os.CopyFS(backup, os.DirFS(m.stateDir())))
			n.start(m)
			reached := n.advance(away).Epoch
			m.stop()
			check(n.t, os.RemoveAll(m.stateDir()))
			check(n.t, os.Rename(backup, m.stateDir()))
			n.start(m)
			testkit.Eventually(n.t, "an answer", func() bool {
				data, err := get(n.t, m.seat.Address, "/v1/consensus/current")
				if err == nil && testkit.Must(directory.DecodeSigned(data)).Document.Epoch < reached {
					n.t.Fatal("it answered from its old disk")
				}
				return err == nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 4)
			fault(n, n.members[0])
			n.needed(n.members[0], n.members[1])
		})
	}
}

func TestEngineRestsBetweenVotes(t *testing.T) {
	n := newNetwork(t, 4)
	n.charter.Epoch = config.Duration(6 * time.Second)
	for _, m := range n.members {
		check(t, n.charter.Save(m.seat.Dir))
	}
	n.start(n.members...)
	n.found()
	testkit.Eventually(t, "the engine to rest", func() bool {
		conn, err := net.Dial("tcp", n.members[0].seat.PeerAddress)
		return err != nil || conn.Close() != nil
	})
	n.members[1].stop()
	n.members[2].stop()
	check(t, os.RemoveAll(n.members[2].stateDir()))
	n.start(n.members[2])
	agreed := n.members[0].epoch()
	n.until("the next vote", func(doc *consensus.Document) bool { return doc.Epoch > agreed })
}

func TestFoundingWithTwoOfSevenDown(t *testing.T) {
	n := newNetwork(t, 7)
	n.start(n.members[2:]...)
	n.found()
	n.start(n.members[0])
	n.needed(n.members[0], n.members[2])
}

func TestAgreementResumesAfterAQuorumIsLost(t *testing.T) {
	t.Parallel()
	for name, down := range map[string]int{"two stopped": 2, "all stopped": 4, "two cut off": -2} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 4)
			n.advance(1)
			for _, m := range n.members[:max(down, -down)] {
				m.frozen.set(down < 0)
				if down > 0 {
					m.stop()
				}
			}
			testkit.Eventually(t, "the tracker to say that it is stale", n.tracker.Stale)
			time.Sleep(3 * testEpoch)
			last := n.tracker.Current()
			if _, ok := n.tracker.Admit(last.Epoch); !ok || !n.tracker.Stale() {
				t.Fatal("the last epoch should lengthen, and carry builds")
			}

			resumed := time.Now()
			for _, m := range n.members[:max(down, -down)] {
				m.frozen.set(false)
				if down > 0 {
					n.start(m)
				}
			}
			// The epochs that were missed are not made up for, which would multiply the growth limit.
			if doc := n.advance(3); doc.Epoch > last.Epoch+2+uint64(time.Since(resumed)/testEpoch) || len(doc.Relays) != testRelays {
				t.Fatalf("epoch %d with %d relays, %v after epoch %d", doc.Epoch, len(doc.Relays), time.Since(resumed), last.Epoch)
			}
		})
	}
}

// Three old disks are a quorum, and could fork the chain if they did not heed the fourth's proof.
func TestOldDisksFollowTheOneThatIsAhead(t *testing.T) {
	n := startNetwork(t, 4)
	backups := t.TempDir()
	for i, m := range n.members[1:] {
		m.stop()
		check(t, os.CopyFS(filepath.Join(backups, fmt.Sprint(i)), os.DirFS(m.stateDir())))
	}
	n.start(n.members[1:]...)
	n.advance(away)
	for _, m := range n.members[1:] {
		m.stop()
	}
	n.audit()
	for i, m := range n.members[1:] {
		check(t, os.RemoveAll(m.stateDir()))
		check(t, os.Rename(filepath.Join(backups, fmt.Sprint(i)), m.stateDir()))
	}
	n.start(n.members[1:]...)
	time.Sleep(4 * testEpoch)
	n.audit()

	// One voucher is too few, so an operator has to hand its checkpoint to another.
	const checkpoint = "log/checkpoint.json"
	n.members[1].stop()
	check(t, os.WriteFile(filepath.Join(n.members[1].stateDir(), checkpoint), testkit.Must(os.ReadFile(filepath.Join(n.members[0].stateDir(), checkpoint))), 0o600))
	n.start(n.members[1])
	n.advance(3)
}

func TestLyingAuthority(t *testing.T) {
	n := newNetwork(t, 4)
	liar, favourite := n.members[3], n.relays[2].identity.ID()
	n.start(liar)
	var lies atomic.Int64
	for i, victim := range n.members[:3] {
		// Each of the others gets a different vote, and no signature or a false one.
		mux := http.NewServeMux()
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: liar.seat.Address})
		proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
		mux.Handle("/", proxy)
		mux.HandleFunc("/v1/ballot/", func(w http.ResponseWriter, _ *http.Request) {
			state := victim.running.Load().agreed.value()
			if state.Signing() {
				_, _ = w.Write(testkit.Random(161 * i))
				return
			}
			vote := ledger.Vote{Start: time.Now().AddDate(0, 0, 100*i-100), Terms: n.charter.terms(), Descriptors: [][]byte{testkit.Random(200)}}
			vote.Terms.Members, vote.Terms.Destinations = vote.Terms.Members[3:], []string{"*:*"}
			vote.Reports = slices.Repeat([]weights.Report{{ID: favourite, CapacityKbit: []uint32{1, 1e6, 1e9}[i]}}, 3)
			lies.Add(1)
			_, _ = w.Write(state.Vote(liar.seat.Identity, vote))
		})
		front := httptest.NewServer(mux)
		t.Cleanup(front.Close)
		n.detours.Store(victim.seat.Address+" "+liar.seat.Address, front.Listener.Addr().String())
	}
	n.relays[2].descriptor.Bandwidth = 100e6
	n.start(n.members[:3]...)
	n.found()
	n.advance(6)
	if lies.Load() < 6 {
		t.Fatalf("only %d lies were told", lies.Load())
	}
	for _, doc := range n.seen {
		if len(doc.Relays) != testRelays || !n.relays[2].measuredAs(doc.Lookup(favourite)) ||
			doc.Allows("elsewhere.example:80") || time.Since(doc.Start).Abs() > time.Hour {
			t.Errorf("the liar moved epoch %d: start %v, %d relays, its favourite %+v", doc.Epoch, doc.Start, len(doc.Relays), doc.Lookup(favourite))
		}
	}
}

func TestReplacingAnAuthority(t *testing.T) {
	n := newNetwork(t, 4)
	successor := &testMember{seat: newSeat(t)}
	n.members = append(n.members, successor)
	n.start(n.members[:4]...)
	n.found()
	n.members[0].stop()

	n.charter.Members[0] = testkit.Must(Init(successor.seat))
	n.charter.Destinations = []string{"moved.example:443"}
	check(t, n.charter.Save(successor.seat.Dir))
	n.start(successor)
	for _, m := range n.members[1:4] {
		if n.tracker.Current().Allows("moved.example:443") {
			t.Fatal("the charter changed before a quorum wanted it to")
		}
		m.stop()
		check(t, n.charter.Save(m.seat.Dir))
		n.start(m)
		n.advance(1)
	}
	// This tracker still has the old network file.
	n.until("the new charter", func(doc *consensus.Document) bool { return doc.Allows("moved.example:443") })
	n.advance(2)
	if status := testkit.Must(readStatus(testkit.Context(t), n.charter.Members[0], nil)); !status.Voting() || !status.CharterInForce {
		t.Errorf("the successor is %s", status.Summary())
	}
	n.votes(successor)
	n.tracker = n.follow()
	n.advance(1)
	n.needed(successor, n.members[1])
}
