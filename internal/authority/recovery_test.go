package authority

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/authority/engine"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

func (n *testNetwork) status(m *testMember) Status {
	return testkit.Must(readStatus(testkit.Context(n.t), Member{Key: m.seat.Identity.ID(), Address: m.seat.Address}, nil))
}

func (n *testNetwork) says(m *testMember, text string) {
	n.t.Helper()
	testkit.Eventually(n.t, "status to say "+text, func() bool { return strings.Contains(n.status(m).Summary(), text) })
}

func stopAll(members ...*testMember) {
	for _, m := range members {
		m.stop()
	}
}

// A quorum of old or empty disks agrees with itself. Only the relays know better.
func TestAQuorumOfLostDisksSignsNoSecondHistory(t *testing.T) {
	t.Parallel()
	for _, disks := range []string{"old", "empty"} {
		t.Run(disks, func(t *testing.T) {
			n := startNetwork(t, 4)
			keeper, others, backups := n.members[0], n.members[1:], t.TempDir()
			stopAll(others...)
			for _, m := range others {
				check(t, os.CopyFS(filepath.Join(backups, m.seat.Address), os.DirFS(m.stateDir())))
			}
			n.start(others...)
			n.advance(3)
			stopAll(others...)
			keeper.stop()
			n.audit()
			for _, m := range others {
				check(t, os.RemoveAll(m.stateDir()))
				if disks == "old" {
					check(t, os.Rename(filepath.Join(backups, m.seat.Address), m.stateDir()))
				}
			}
			n.start(others...)
			n.publishFounders()
			before := others[0].epoch()
			time.Sleep(3 * testEpoch)
			n.audit()
			for _, m := range others {
				n.says(m, "was signed, but its disk ends")
				if _, err := get(t, m.seat.Address, "/v1/update"); err == nil || others[0].epoch() > before+1 {
					t.Fatalf("it answered or went on from epoch %d to %d", before, others[0].epoch())
				}
			}

			// The documented way out.
			const checkpoint = "log/checkpoint.json"
			others[0].stop()
			check(t, os.WriteFile(filepath.Join(others[0].stateDir(), checkpoint), testkit.Must(os.ReadFile(filepath.Join(keeper.stateDir(), checkpoint))), 0o600))
			n.start(keeper, others[0])
			n.advance(2)
		})
	}
}

func TestARestartedQuorumWaitsForTheRelaysAndThenGoesOn(t *testing.T) {
	n := startNetwork(t, 4)
	stopAll(n.members...)
	capacities := make([]int64, len(n.relays))
	for i, r := range n.relays {
		capacities[i] = r.capacity.Swap(0)
	}
	n.start(n.members[1:]...)
	time.Sleep(2 * testEpoch)
	n.says(n.members[1], "cannot tell yet")
	if _, err := get(t, n.members[1].seat.Address, "/v1/update"); err == nil {
		t.Error("it answered before any relay had")
	}
	for i, r := range n.relays {
		r.capacity.Store(capacities[i])
	}
	n.advance(2)
}

func TestOnlyAGenuineNewerHeaderStopsAnAuthority(t *testing.T) {
	n := startNetwork(t, 1)
	a, signer := n.members[0].running.Load(), n.members[0].seat.Identity
	show := func(start time.Time, by *keys.Identity) error {
		header := consensus.Header{Epoch: 1000, Start: start, Length: testEpoch}
		a.witness(testkit.Must(consensus.Assemble(header, []consensus.Authority{{ID: by.ID()}}, map[keys.ID][]byte{by.ID(): header.Sign(by)})).Encode())
		if err := a.checkHistory(); !errors.Is(err, engine.ErrUnconfirmed) { // it last greeted the relays before they had a consensus
			return err
		}
		return nil
	}
	later := time.Now().Add(time.Hour)
	if forged, givenUp, newer := show(later, keys.Generate()), show(time.Now().Add(-time.Hour), signer), show(later, signer); forged != nil || givenUp != nil || newer == nil {
		t.Errorf("a forged one: %v; one of an earlier history: %v; a newer one: %v", forged, givenUp, newer)
	}
}

func TestAgreementResumesAfterDisksFail(t *testing.T) {
	n := startNetwork(t, 4)
	// A file in a folder's place fails every write, as a full disk does, even for root.
	var folders []string
	for _, m := range n.members[:2] {
		testkit.Eventually(t, "it to save an epoch", func() bool {
			_, err := os.Stat(filepath.Join(m.stateDir(), "epochs"))
			return err == nil
		})
		folders = append(folders, filepath.Join(m.stateDir(), "log", "wal"), filepath.Join(m.stateDir(), "epochs"))
	}
	for _, folder := range folders {
		check(t, os.Rename(folder, folder+".away"))
		check(t, os.WriteFile(folder, nil, 0o600))
	}
	n.says(n.members[0], "not a directory")
	n.says(n.members[1], "not a directory")
	for _, folder := range folders {
		check(t, os.Remove(folder))
		check(t, os.Rename(folder+".away", folder))
	}
	n.advance(3)
	n.says(n.members[0], "voting")
	if _, err := get(t, n.members[0].seat.Address, "/v1/consensus/current"); err != nil {
		t.Error(err)
	}
}

func TestAWrongClockFollowsTheOthers(t *testing.T) {
	const year = 365 * 24 * time.Hour
	n := newNetwork(t, 4)
	wrong := n.members[0]
	wrong.skew.Store(int64(-year))
	n.start(n.members...)
	n.found()
	n.needed(wrong, n.members[1])
	wrong.skew.Store(int64(year))
	wrong.stop()
	n.start(wrong)
	n.says(wrong, "its clock is wrong by 8760h")
	doc := n.advance(3)
	served := testkit.Must(directory.DecodeSigned(testkit.Must(get(t, wrong.seat.Address, "/v1/consensus/current")))).Document
	if time.Since(doc.Start).Abs() > time.Minute || served.Epoch+1 < doc.Epoch {
		t.Errorf("epoch %d starts at %v, and the authority serves epoch %d", doc.Epoch, doc.Start, served.Epoch)
	}
}

func TestANetworkGoesOnOnceItsFastClocksAreRightAgain(t *testing.T) {
	n := newNetwork(t, 1)
	m := n.members[0]
	m.skew.Store(int64(8 * time.Hour))
	n.start(m)
	n.found()
	m.skew.Store(0)
	for range 2 {
		n.says(m, "put the network's time ahead")
		n.tracker = n.follow() // a new user
		epoch := m.epoch() + 2
		n.until("further epochs", func(doc *consensus.Document) bool { return doc.Epoch >= epoch })
		m.stop()
		n.start(m)
	}
}

func TestASecondProcessLeavesTheFolderAlone(t *testing.T) {
	n := newNetwork(t, 1)
	n.start(n.members...)
	cfg := testkit.Must(Load(filepath.Join(n.members[0].seat.Dir, ConfigFile)))
	cfg.Listen, cfg.PeerListen = testkit.ServerAddress(), testkit.ServerAddress()
	if err := Run(testkit.Context(t), cfg, Hooks{Prober: n}); err == nil || !strings.Contains(err.Error(), "another authority is running") {
		t.Errorf("on other ports: %v", err)
	}
}

func TestChangesToACharterAtOnceAreAllKept(t *testing.T) {
	dir := foundOne(t).Dir
	var changing sync.WaitGroup
	for _, host := range strings.Split("abcdefgh", "") {
		changing.Go(func() {
			err := ChangeCharter(context.Background(), dir, func(old *Charter) (Charter, error) {
				old.Destinations = append(old.Destinations, host+".example:1")
				return *old, nil
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	changing.Wait()
	if got := testkit.Must(LoadCharter(filepath.Join(dir, CharterFile))).Destinations; len(got) != 9 {
		t.Errorf("the charter has %q", got)
	}
}

// remembering has every relay show one header.
type remembering struct {
	*testNetwork
	header []byte
}

func (r remembering) Reach(ctx context.Context, id keys.ID, addr netip.AddrPort) ([]byte, error) {
	_, err := r.testNetwork.Reach(ctx, id, addr)
	return r.header, err
}

// The first release wrote this folder, and was killed once after a vote and once after the signatures.
func TestAFolderOfTheFirstReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	for _, stopped := range []string{"after-vote", "after-signatures"} {
		t.Run(stopped, func(t *testing.T) {
			t.Parallel()
			m := &testMember{seat: Seat{Dir: t.TempDir(), Address: testkit.ServerAddress()}}
			check(t, os.CopyFS(m.seat.Dir, os.DirFS("testdata/release-1")))
			check(t, os.Chmod(filepath.Join(m.seat.Dir, keyFile), 0o600))
			check(t, os.Rename(filepath.Join(m.seat.Dir, stopped), m.stateDir()))
			path := filepath.Join(m.seat.Dir, ConfigFile)
			ports := strings.NewReplacer("127.0.0.1:19030", m.seat.Address, "127.0.0.1:19031", testkit.ServerAddress())
			check(t, os.WriteFile(path, []byte(ports.Replace(string(testkit.Must(os.ReadFile(path))))), 0o600))

			last := testkit.Must(testkit.Must(Load(path)).Archived(3)).Document
			n := &testNetwork{t: t, members: []*testMember{m}, byID: map[keys.ID]*testRelay{}, seen: map[uint64]*consensus.Document{}}
			for _, listed := range last.Relays {
				n.byID[listed.ID] = &testRelay{}
				n.byID[listed.ID].capacity.Store(int64(listed.CapacityKbit) * 1000)
			}
			m.skew.Store(int64(time.Until(last.Start)))
			m.prober = remembering{n, testkit.Must(Load(path)).archive().newestHeader()}
			n.start(m)
			testkit.Eventually(t, "two more epochs", func() bool { return m.epoch() >= last.Epoch+2 })
			m.stop()
			n.audit()
			same := func(a, b consensus.Relay) bool {
				weight := float64(a.EndWeight+a.MiddleWeight) / float64(b.EndWeight+b.MiddleWeight)
				return a.ID == b.ID && a.Side == b.Side && a.OnionKey == b.OnionKey && a.Addr == b.Addr && weight > 0.7 && weight < 1.4
			}
			if n.seen[1] == nil || !slices.EqualFunc(last.Relays, n.seen[last.Epoch+1].Relays, same) {
				t.Errorf("epoch %d has %+v, and its parent %+v", last.Epoch+1, n.seen[last.Epoch+1].Relays, last.Relays)
			}
		})
	}
}

func TestTheEngineDoesNotStartWithoutRoomOnItsDisk(t *testing.T) {
	n := startNetwork(t, 4)
	m := n.members[0]
	room := filepath.Join(m.stateDir(), "log", "room")
	m.stop()
	check(t, os.MkdirAll(filepath.Join(room, "taken"), 0o700)) // which fails the write, even for root
	n.start(m)
	n.says(m, "is a directory")
	check(t, os.RemoveAll(room))
	n.advance(2)
	n.says(m, "voting")
}
