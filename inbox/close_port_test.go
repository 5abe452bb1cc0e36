package inbox

import (
	"net"
	"testing"
)

// It runs beside no other test, whose child process would hold every socket until its exec.
func TestAPeersPortIsFreeOnceItHasClosed(t *testing.T) {
	m := newQuietInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 1})
	m.sendRound()
	for i, machine := range m.machines {
		check(machine.Close())
		check(must(net.Listen("tcp", m.config.Peers[i])).Close())
	}
}
