package authority

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/authority/engine"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// laterHeader returns a header of a far epoch, with these signatures.
func laterHeader(signers ...*keys.Identity) []byte {
	header := consensus.Header{Epoch: 1000, Start: time.Now().Add(time.Hour), Length: testEpoch}
	var authorities []consensus.Authority
	signatures := map[keys.ID][]byte{}
	for _, signer := range signers {
		authorities, signatures[signer.ID()] = append(authorities, consensus.Authority{ID: signer.ID()}), header.Sign(signer)
	}
	return testkit.Must(consensus.Assemble(header, authorities, signatures)).Encode()
}

func TestAHeaderOfLaterMembersStopsAnOldDisk(t *testing.T) {
	n := newNetwork(t, 4)
	key := func(i int) *keys.Identity { return n.members[i].seat.Identity }
	for i, shown := range []struct {
		signers []*keys.Identity
		stops   bool
	}{
		{[]*keys.Identity{key(0), keys.Generate(), keys.Generate()}, true}, // its own signature
		{[]*keys.Identity{key(2), key(3), keys.Generate()}, true},
		{[]*keys.Identity{key(3), keys.Generate(), keys.Generate()}, false}, // one may lie
	} {
		n.start(n.members[i])
		a := n.members[i].running.Load()
		a.witness(laterHeader(shown.signers...))
		if err := a.checkHistory(); strings.Contains(text(err), "was signed") != shown.stops {
			t.Errorf("header %d: %v", i, err)
		}
	}
}

func TestOneRelayDoesNotVouchForADiskUnlessTheOperatorSaysSo(t *testing.T) {
	n := startNetwork(t, 1)
	m := n.members[0]
	m.stop()
	for _, r := range n.relays[1:] {
		r.capacity.Store(0)
	}
	n.start(m)
	m.hurry()
	for _, r := range n.relays[1:testRelays] {
		n.failedFor(m, r)
	}
	if err := m.running.Load().checkHistory(); !errors.Is(err, engine.ErrUnconfirmed) {
		t.Fatalf("with one relay of %d: %v", testRelays, err)
	}
	testkit.Must(m.operator().Resume())
	n.advance(2)
}

func TestRelaysThatShowAnUnknownHistoryVouchForNothing(t *testing.T) {
	g, relay, _ := registeredRelay()
	g.setShown(relay.ID, shown{9, true})
	g.checked(relay.Candidate(), answered, time.Now())
	_, behind := g.vouchers(nil, 8, 0, false)
	if _, caughtUp := g.vouchers(nil, 9, 0, false); behind || !caughtUp {
		t.Errorf("it vouches for an older disk: %v; for one that has caught up: %v", behind, caughtUp)
	}
}

func TestOnlyRelaysThatFollowedTheConsensusVouchForADisk(t *testing.T) {
	for epoch, vouches := range map[uint64]bool{0: false, 97: false, 98: true, 100: true} {
		g, relay, _ := registeredRelay()
		g.setShown(relay.ID, shown{epoch: epoch})
		g.checked(relay.Candidate(), answered, time.Now())
		doc := &consensus.Document{Epoch: 100, Length: time.Hour, Relays: []consensus.Relay{{ID: relay.ID, CapacityKbit: 1000}}}
		if _, most := g.vouchers(doc, doc.Epoch, 0, true); most != vouches {
			t.Errorf("a relay at epoch %d vouches for epoch 100: %v", epoch, most)
		}
	}
}

// copyFolders copies each stopped authority's whole folder, and returns what stops them all and has them go on from the copies.
func (n *testNetwork) copyFolders() (goBack func()) {
	copies := n.t.TempDir()
	for _, m := range n.members {
		check(n.t, os.CopyFS(filepath.Join(copies, m.seat.Address), os.DirFS(m.seat.Dir)))
	}
	return func() {
		stopAll(n.members...)
		n.audit()
		for _, m := range n.members {
			m.seat.Dir = filepath.Join(copies, m.seat.Address)
			check(n.t, os.Chmod(filepath.Join(m.seat.Dir, keyFile), 0o600))
		}
	}
}

// waitsBecause checks that no authority votes, although each has heard from every relay.
func (n *testNetwork) waitsBecause(cause string) {
	n.t.Helper()
	for _, m := range n.members {
		a := m.running.Load()
		testkit.Eventually(n.t, "every relay to answer", func() bool {
			return len(a.registry.sightings(func(held *registered) bool { return held.answered })) == testRelays
		})
		if err := a.checkHistory(); !strings.Contains(text(err), cause) || a.status().CaughtUp {
			n.t.Fatalf("it would vote: %v", err)
		}
		n.says(m, cause)
	}
	n.audit()
}

func TestFreshCopiesFromBeforeTheFoundingSignNoSecondHistory(t *testing.T) {
	n := newNetwork(t, 4)
	goBack := n.copyFolders()
	n.start(n.members...)
	n.found()
	goBack()
	n.followed.Store(nil) // no relay shows a consensus
	n.start(n.members...)
	n.publishFounders()
	n.waitsBecause("its key may have signed before")
}

func TestOldFoldersSignNoSecondHistory(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		noted, relaysGoBack bool
		cause               string
	}{
		"the relays remember nothing":  {cause: "authority resume"},
		"the relays go back with them": {noted: true, relaysGoBack: true, cause: "was signed, but its disk ends"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4)
			for _, m := range n.members[:count(test.noted)*len(n.members)] {
				m.notes = []string{filepath.Join(t.TempDir(), "epoch")}
			}
			n.start(n.members...)
			n.found()
			n.allPass(0)
			stopAll(n.members...)
			goBack, then := n.copyFolders(), testkit.Must(directory.NewTracker(directory.TrackerConfig{Authorities: n.charter.Authorities()}))
			check(t, then.Offer(testkit.Must(testkit.Must(Load(filepath.Join(n.members[0].seat.Dir, ConfigFile))).Archived(1))))
			newest := slices.MaxFunc(n.members, func(a, b *testMember) int { return cmp.Compare(a.epoch(), b.epoch()) }).epoch()
			n.start(n.members...)
			n.allPass(newest + 1)
			goBack()
			if n.followed.Store(nil); test.relaysGoBack {
				n.followed.Store(then)
			}
			n.start(n.members...)
			n.waitsBecause(test.cause)
			if !test.noted {
				return
			}
			if _, err := n.members[0].operator().Resume(); err == nil {
				t.Error("its operator may resume a disk that is known to be old")
			}
		})
	}
}

func TestAnAuthorityThatRestartsBeforeTheRelaysHaveAConsensusGoesOn(t *testing.T) {
	n := newNetwork(t, 1)
	m := n.members[0]
	m.notes = []string{filepath.Join(t.TempDir(), "epoch")}
	n.start(m)
	n.publishFounders()
	n.allPass(0)
	m.stop()
	stoppedAt := m.epoch()
	n.start(m)
	n.allPass(stoppedAt + 1)
}

// allPass waits until every authority has an epoch after this one.
func (n *testNetwork) allPass(epoch uint64) {
	for _, m := range n.members {
		testkit.Eventually(n.t, "each to have a later epoch", func() bool { return m.epoch() > epoch })
	}
}

func TestAuthoritiesForWhichNobodyCanVouchGoOnOnceMoreThanFAreResumed(t *testing.T) {
	n := startNetwork(t, 4)
	n.allPass(0)
	stopAll(n.members...)
	n.followed.Store(nil)
	n.start(n.members...)
	n.waitsBecause("authority resume")
	for _, m := range n.members[:2] {
		testkit.Must(m.operator().Resume())
	}
	n.advance(3)
}
