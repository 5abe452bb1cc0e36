package link

import (
	"testing"
	"time"

	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

// linksOfOneRelay returns the server's ends of them.
func (r *rig) linksOfOneRelay(count int) (links []*Link) {
	key := r.manyLinks(count)[0].from.key.Public
	r.server.do(func() {
		for _, l := range r.server.links {
			if l.peerKey == key {
				links = append(links, l)
			}
		}
	})
	return links
}

func TestOneRelayHoldsNoMoreChatWithManyLinksThanWithOne(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		const count = 8
		links, e := r.linksOfOneRelay(count), r.server
		r.setFate(func(memnet.Packet) []time.Duration { return nil })
		e.do(func() {
			for _, l := range links {
				for range e.Cells.ChatLimit() {
					l.Send(e.Cells.New(cell.Data, 1))
				}
			}
			if most := e.Cells.ChatLimit()/5 + count*leastChat; e.chatCells > most {
				t.Errorf("it holds %d cells, and one link could hold %d", e.chatCells, most)
			}
			for _, l := range links {
				l.Close()
			}
			if held := links[0].listed.chatCells; held != 0 {
				t.Errorf("%d cells are still counted against it", held)
			}
		})
	})
}

func TestOneRelayLeavesEarlyResendsForOthers(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		greedy, other := r.linksOfOneRelay(8), r.linksOfOneRelay(1)[0]
		r.server.do(func() {
			for range 10 {
				for _, l := range greedy {
					l.mayGuessLoss()
				}
				r.server.Counters.PacketsOut += guessGap / 2
			}
			if !other.mayGuessLoss() {
				t.Error("the other relay's late packet must wait")
			}
		})
	})
}

func TestOneAddressCannotUseUpTheResets(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		unknown, other := append(appendPrefix(nil, typeSealed, 7), make([]byte, sealedSize)...), r.wire.NewAddr()
		for range 100 {
			for range 20 {
				r.wire.Inject(memnet.Packet{From: stranger, To: r.server.socket.LocalAddr(), Data: unknown})
			}
			r.pass(time.Microsecond)
		}
		r.wire.Inject(memnet.Packet{From: other, To: r.server.socket.LocalAddr(), Data: unknown})
		if r.pass(ms); r.bytesTo(other) == 0 {
			t.Error("a client whose link is forgotten is not told")
		}
	})
}
