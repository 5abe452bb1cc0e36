package message

import (
	"net"
	"testing"
	"testing/synctest"

	"lanternpost/internal/testkit"
)

// An inbox sends no welcome if it refuses part of a connection's first batch. Without the mark, a later loss would go unseen.
func TestAReceiptWithoutAWelcomeLeavesItsMarkInTheState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mark := Mark{}.Next()
		stream := (&script{markless: true, greet: func(int, net.Conn) {}, answer: func(circuit int, saved Position) []Frame {
			return append([]Frame{Replacement{Newest: mark}.Frame()}, receipt(circuit, saved)...)
		}}).open(t)
		testkit.Must(0, send(t, stream).Wait(t.Context()))
		if state := stream.State(); state.Marks != SetOf(mark) || len(state.Recent()) != 1 {
			t.Errorf("the state has the marks %x and the list %v", state.Marks, state.Recent())
		}
	})
}
