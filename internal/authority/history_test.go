package authority

import (
	"errors"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/authority/engine"
	"lanternpost/internal/base/keys"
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
	testkit.Eventually(t, "the silent relays to count as unreachable", func() bool { return n.status(m).Reachable == 1 })
	if err := m.running.Load().checkHistory(); !errors.Is(err, engine.ErrUnconfirmed) {
		t.Fatalf("with one relay of %d: %v", testRelays, err)
	}
	m.stop()
	m.trustsDisk = true
	n.start(m)
	n.advance(2)
}

func TestRelaysThatShowAnUnknownHistoryVouchForNothing(t *testing.T) {
	g, relay, _ := registeredRelay()
	g.setShown(relay.ID, shown{9, true})
	g.checked(relay.Candidate(), answered, time.Now())
	_, behind := g.vouchers(nil, 8)
	if _, caughtUp := g.vouchers(nil, 9); behind || !caughtUp {
		t.Errorf("it vouches for an older disk: %v; for one that has caught up: %v", behind, caughtUp)
	}
}
