package link

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

// narrowed drops large packets without a word, and gives the others a fate.
func narrowed(fate func(memnet.Packet) []time.Duration) func(memnet.Packet) []time.Duration {
	return func(p memnet.Packet) []time.Duration {
		if len(p.Data) > basePacket {
			return nil
		}
		return fate(p)
	}
}

// bodies is a Handler that keeps what it receives.
type bodies struct {
	*node
	got map[uint32][]byte
}

func (b bodies) Receive(l *Link, c *cell.Cell) {
	b.got[c.Circuit] = bytes.Clone(c.Body())
	b.node.Receive(l, c)
}

func TestCellsOfEverySizeCrossANarrowPathWhole(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				received, sent := bodies{r.server, map[uint32][]byte{}}, map[uint32][]byte{}
				r.server.do(func() { r.server.handler = received })
				r.connect()
				r.setFate(narrowed(rough(seed, 0.02*float64(seed))))
				c, q, random := r.client, new(Queue), rand.NewChaCha8([32]byte{byte(seed)})
				c.do(func() {
					for size := uint32(headSize - 20); size <= cell.MaxBody; size++ {
						sent[size] = make([]byte, size)
						_, _ = random.Read(sent[size])
						next := c.Cells.New(cell.Data, size).Append(sent[size]...)
						next.Bulk = size%3 != 0
						c.link.Forward(q, next)
					}
				})
				r.pass(time.Minute)
				for size, body := range sent {
					if !bytes.Equal(received.got[size], body) {
						t.Fatalf("a cell of %d bytes arrived with %d, or changed", size, len(received.got[size]))
					}
				}
				within(t, "the cells still held", float64(c.Cells.InUse()+r.server.Cells.InUse()), 0, 0)
			})
		})
	}
}

func TestBulkFillsThePacketsThatItsPathCarries(t *testing.T) {
	for name, test := range map[string]struct {
		fate        func(memnet.Packet) []time.Duration
		least, most float64
	}{"wide": {delay(onTime[0]), 1, 1.01}, "narrow": {narrowed(delay(onTime[0])), 1.19, 1.25}} {
		simulate(t, func(t *testing.T, r *rig) {
			r.connect()
			r.setFate(test.fate)
			bulk := r.flood(way{r.client.link, r.client, r.server}, Bulk, 1)
			r.pass(time.Second)
			packets, mbit := r.sentIn(2*time.Second, r.client, 0), bulk.mbit(2*time.Second)
			within(t, name+": the packets for each cell", packets/(2*mbit*1e6/8/FullPacket), test.least-0.01, test.most)
			within(t, name+": the Mbit/s carried", mbit, 18.5, 20)
		})
	}
}

func TestALinkFollowsItsPathsMTUDownAndUp(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		bulk := r.flood(s.out, Bulk, 1)
		r.pass(time.Second)
		r.setFate(narrowed(delay(onTime[0])))
		r.pass(3 * time.Second)
		within(t, "the Mbit/s on the narrow path", bulk.mbit(time.Second), 15, 20)
		r.setFate(delay(onTime[0]))
		r.pass(3 * time.Second)
		within(t, "the large packets a second once it is wide again", r.sentIn(time.Second, r.server, MaxPacket), 1500, 1700)
	})
}

func TestANewLinkSendsLargePacketsAtOnceOnlyBetweenTwoWideNodes(t *testing.T) {
	for peerIsWide, packets := range map[bool]float64{true: 1, false: 2} { // a head and a tail
		simulate(t, func(t *testing.T, r *rig) {
			n := r.start(r.wire.NewAddr(), new(crypt.NewPair(crypt.NewSecret())))
			r.server.do(func() {
				if peerIsWide {
					r.server.wideLinks = 1
				}
			})
			for range 20 {
				n.do(func() { n.link = testkit.Must(n.Dial(r.server.socket.LocalAddr(), serverKey.Public, relayPolicy)) })
				r.pass(300 * ms)
				r.burst(way{n.link, n, r.server}, Chat, cutsForProbe, 300*ms)
			}
			if !peerIsWide {
				r.setFate(narrowed(delay(onTime[0])))
			}
			n.do(func() { n.link = testkit.Must(n.Dial(r.server.socket.LocalAddr(), serverKey.Public, relayPolicy)) })
			r.pass(300 * ms)
			before := n.counters().PacketsOut
			within(t, "the cells that arrive in one trip", r.burst(way{n.link, n, r.server}, Chat, 1, onTime[0]+ms), 1, 1)
			within(t, "the packets sent", float64(n.counters().PacketsOut-before), packets, packets)
		})
	}
}

func FuzzPieces(f *testing.F) {
	f.Add([]byte{2, 9, 0, 0, 0, 1, 9, 0, 3, 1, 2, 3, 1, 3})
	f.Fuzz(func(t *testing.T, script []byte) {
		server, _ := idleServer()
		server.do(func() {
			l := server.addLink(1, stranger, [32]byte{})
			l.setKeys(crypt.NewSecret(), crypt.NewSecret())
			for len(script) > 2 && !l.closed {
				body := script[2:min(2+int(script[1]), len(script))]
				l.deliver(server.Cells.New(cell.Piece, uint32(script[0])).Append(body...))
				script = script[2+len(body):]
			}
			if l.Close(); server.Cells.InUse() != 0 {
				t.Errorf("%d cells leaked", server.Cells.InUse())
			}
		})
	})
}
