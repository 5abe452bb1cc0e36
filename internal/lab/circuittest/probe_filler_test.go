package circuittest

import (
	"testing"
	"time"

	"lanternpost/internal/authority/probe"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/udp"
)

// thinInbound lets through a fifth of the full packets that arrive, and spoils the others.
// They still count as received, so the relay makes up for them with filler.
type thinInbound struct {
	udp.Socket
	last time.Time
}

func (s *thinInbound) Read(batch []udp.Datagram) (int, error) {
	const gap = 5 * link.FullPacket * 8 * time.Microsecond / probedMbit
	n, err := s.Socket.Read(batch)
	for _, d := range batch[:n] {
		if len(d.Data) < link.MaxPacket {
			continue
		}
		if time.Since(s.last) < gap {
			clear(d.Data)
		} else {
			s.last = time.Now()
		}
	}
	return n, err
}

func TestFillerCountsOnlyUpToWhatEchoesHaveProved(t *testing.T) {
	t.Parallel()
	specs := []Spec{{Mbit: probedMbit, Wrap: func(s udp.Socket) udp.Socket { return &thinInbound{Socket: s} }}}
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		socket, _ := n.Socket(100)
		prober, relay := probe.New(n.Authority, socket, 100e6), n.Nodes[0].Listed
		defer prober.Close()
		for _, proven := range []int64{0, 0, 5e6} {
			prober.Vouch(relay.ID, relay.Addr, proven)
			bits, err := prober.Measure(t.Context(), relay.ID, relay.Addr, time.Second)
			if err != nil || bits < max(proven, 1) || bits > max(proven, 2.1e6) {
				t.Errorf("with %d bit/s proven, it measured %d, %v", proven, bits, err)
			}
		}
	})
}
