//go:build knownbugs

package authority

import "testing"

// Three authorities still hear each other and one relay. All the other relays run.
func TestKnownBugCutOffQuorumUnlists(t *testing.T) {
	n := newNetwork(t, 4)
	away, prober := n.members[:3], &cutProber{testNetwork: n, spared: n.relays[0].identity.ID()}
	for _, m := range away {
		m.prober = prober
	}
	n.start(n.members...)
	n.found()
	prober.cut.Store(true)
	for _, m := range away {
		m.hurry()
	}
	for _, m := range away {
		n.failedFor(m, n.relays[1])
	}
	n.advance(3)
	for epoch, doc := range n.seen {
		if len(doc.Relays) != testRelays {
			t.Errorf("epoch %d lists %d of %d relays", epoch, len(doc.Relays), testRelays)
		}
	}
}
