//go:build knownbugs

package inbox

import "testing"

func TestKnownBugLostStoresBeginAnew(t *testing.T) {
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 1})
	check(m.send(m.source(), "a tip"))
	stream := m.all()[0].Stream
	must(m.Reply(m.ctx, stream, []byte("thanks"), ""))
	m.deleteEverywhere(stream)
	m.removeStores()
	m.runAll()
	if len(m.all()) == 0 {
		t.Error("the inbox serves without a reply that its source had yet to take")
	}
}
