package link

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/lab/memnet"
)

func TestFloodOfHellosCostsADialOneRoundTrip(t *testing.T) {
	for _, name := range []string{"forged sources", "a source that returns its cookies"} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				const dials = 20
				r.server.do(func() { r.server.SetBandwidth(1e9) })
				for step := range 400 + dials { // 10,000 a second
					for i := range 10 {
						from, junk := stranger, append(appendPrefix(nil, typeHello, uint32(10*step+i)), make([]byte, welcomeSize-prefixSize)...)
						if name == "forged sources" {
							from = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(i), byte(step >> 8), byte(step)}), 1)
						} else {
							r.server.do(func() { copy(junk[welcomeSize-cookieSize:], r.server.gate.cookie(r.server.now, from)) })
						}
						r.wire.Inject(memnet.Packet{From: from, To: r.server.socket.LocalAddr(), Data: junk})
					}
					if step >= 300 && step < 300+dials {
						r.dial()
					}
					time.Sleep(time.Millisecond)
				}
				r.pass(0)
				if worked := r.server.Counters.Malformed; r.server.accepted != dials || worked > 2*unprovenBurst {
					t.Errorf("%d of %d links opened in a tenth of a second, and %d junk Hellos got a handshake", r.server.accepted, dials, worked)
				}
			})
		})
	}
}

func TestARepeatedHelloIsNotReflectedWithoutLimit(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.connect()
		hello := r.first(typeHello)
		r.client.do(r.client.link.Close)
		r.pass(time.Second)
		hello.From = stranger
		const repeats = 20_000 // in two seconds, which is all that the line carries
		for range repeats {
			r.wire.Inject(memnet.Packet{From: hello.From, To: hello.To, Data: slices.Clone(hello.Data)})
			time.Sleep(100 * time.Microsecond)
		}
		if sent := r.bytesTo(stranger); sent == 0 || sent > repeats*len(hello.Data)/5 {
			t.Errorf("%d bytes of Hellos earned %d", repeats*len(hello.Data), sent)
		}
	})
}

func TestOtherVersionsAreRefusedByName(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		released := append(appendPrefix(nil, 0x20, 7), make([]byte, 184)...)
		r.wire.Inject(memnet.Packet{From: stranger, To: r.server.socket.LocalAddr(), Data: released})
		r.pass(time.Second)
		if answer := r.first(typeVersion); answer.To != stranger || be.Uint32(answer.Data[1:]) != 7 || r.server.Counters.OlderHellos != 1 {
			t.Errorf("the answer was %x", answer.Data)
		}

		r.setFate(func(p memnet.Packet) []time.Duration {
			r.wire.Inject(memnet.Packet{From: p.To, To: p.From, Data: appendPrefix(nil, typeVersion+0x10, be.Uint32(p.Data[1:]))})
			return nil
		})
		r.dial()
		r.pass(5 * time.Second)
		if !slices.Equal(r.client.closed, []reason.Code{reason.Version}) || r.client.link.PeerVersion() != Version+1 {
			t.Errorf("a link to a later version closed with %v", r.client.closed)
		}
	})
}
