package client_test

import (
	"io"
	"net"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/lab/circuittest"
	"lanternpost/lab/netem"
)

// What a circuit leaves queued as it moves goes ahead of all other circuits' chat.
func TestAMoveDropsChatThatWouldWaitLong(t *testing.T) {
	circuittest.Simulate(t, circuittest.Standard(20, 1), func(t *testing.T, n *circuittest.Network) {
		socket, line := n.Socket(20)
		address := n.Host(func(c net.Conn) { _, _ = io.Copy(io.Discard, c) })
		conn := testkit.Must(n.Session(n.Client(socket)).Dial(t.Context(), address))
		defer conn.Abort()
		testkit.Must(0, conn.Established(t.Context()))
		line.Set(netem.Settings{Mbit: 0.05})
		conn.QueueChat(2000)
		time.Sleep(20 * time.Second) // in which the link learns its rate
		queued, backlog, freed := conn.Move()
		if t.Logf("of %d cells, which would take %v, the move freed %d", queued, backlog, freed); queued < 100 || freed < queued/2 {
			t.Fail()
		}
	})
}
