package link

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/udp"
	"lanternpost/lab/memnet"
)

// withCrews replaces the rig's two nodes with ones that spread their work when told to.
func (r *rig) withCrews(spread func() bool) {
	start := func(key *crypt.Pair) *node {
		n := newNode(r.wire.Listen(r.wire.NewAddr()), key, 20e6)
		n.spread, r.nodes = spread, append(r.nodes, n)
		go func() { _ = n.Run() }()
		r.t.Cleanup(func() { _ = n.Close() })
		return n
	}
	r.client, r.server = start(nil), start(&serverKey)
	r.connect()
}

func always() bool { return true }

func TestCrewsThatComeAndGoLoseNothingOnABadLine(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.withCrews(func() bool { return time.Now().UnixMilli()%400 < 300 })
		r.setFate(func(memnet.Packet) []time.Duration {
			return []time.Duration{rand.N(12 * ms), rand.N(30 * ms)}[:(rand.N(50)+47)/48]
		})
		r.checkCarries(1000)
		r.checkCountersDiffer()
	})
}

func TestACrewSendsEachLinksPacketsInOrderAndItsLastOnes(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.withCrews(always)
		r.checkCarries(1000)
		r.server.do(func() { within(t, "the last packet that followed a gap", float64(r.server.link.in.gapAt), 0, 0) })
		_ = r.client.Close()
		if r.pass(time.Second); len(r.server.closed) != 1 {
			t.Error("the goodbye did not arrive")
		}
	})
}

func TestACrewsLinkLearnsThatItWasForgotten(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.withCrews(always)
		r.server.do(func() { r.server.link.Abandon() })
		r.client.send(new(Queue), 0, 60, cell.MaxBody)
		if r.pass(3 * time.Second); len(r.client.closed) != 1 || r.client.closed[0] != reason.Reset {
			t.Errorf("closed: %v", r.client.closed)
		}
	})
}

func TestACrewFollowsALinkToItsNextKey(t *testing.T) {
	simulate(t, func(_ *testing.T, r *rig) {
		r.withCrews(always)
		for _, n := range []*node{r.client, r.server} {
			n.do(func() { n.link.out.counter = 1<<phaseBits - 100 })
		}
		r.checkCarries(1000)
		within(t, "the malformed packets", float64(r.server.counters().Malformed+r.client.counters().Malformed), 0, 0)
	})
}

// Whoever takes over a closed link's alias could otherwise have a relay peel cells that it then passes on unchecked.
func TestALayerIsOpenedAheadOnlyOnItsOwnLink(t *testing.T) {
	const alias, circuit = 7, 9
	cipher := func() crypt.Cipher { return new(crypt.NewKey(crypt.NewSecret())).Cipher() }
	own, layer, text := cipher(), cipher(), []byte("only the next relay may see this")
	keys := newKeyring(1 << 16)
	keys.add(ringKey{name: keyName{alias, circuit, own}, cipher: layer})
	for _, link := range []crypt.Cipher{own, cipher()} {
		keys.add(ringKey{name: keyName{alias: alias}, cipher: link})
		c := new(cell.Pool).New(cell.Data, circuit).Append(text...)
		c.SealLater(layer, 1)
		packet := c.Encode(new(report).append(be.AppendUint32(appendPrefix(nil, typeSealed, alias), 1)))
		packet = append(packet, make([]byte, crypt.TagSize)...)
		(&seal{cipher: link, counter: 1, echoes: new(echoes)}).apply(packet, new(crypt.Nonce))
		read := delivery{datagrams: []udp.Datagram{{Data: packet}}}
		read.stock.Fill(1)
		read.open(keys)
		inside := &read.contents[0]
		if peeled := bytes.Contains(inside.cells.Front().Body(), text); peeled != (link == own) {
			t.Errorf("peeled: %v", peeled)
		}
		if inside.open(cipher(), 1, packet, nil) || inside.open(link, 2, packet, nil) || !inside.open(link, 1, packet, nil) {
			t.Error("a turn must believe its own cipher and counter, and no others")
		}
	}
}

func TestEveryPostedTaskRunsOnceAndInOrder(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.withCrews(always)
		const tasks = 500
		var posters sync.WaitGroup
		done := make([]int, 20)
		for poster := range done {
			posters.Go(func() {
				for i := range tasks {
					r.server.Post(func() {
						if done[poster]++; done[poster] != i+1 {
							t.Errorf("task %d ran as number %d", i+1, done[poster])
						}
					})
				}
			})
		}
		posters.Wait()
		r.server.do(func() {
			for _, n := range done {
				within(t, "the tasks run", float64(n), tasks, tasks)
			}
		})
	})
}
