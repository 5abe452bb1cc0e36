package link

import (
	"net/netip"
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/transport/udp"
	"lanternpost/lab/memnet"
)

// dialAsRelay makes the rig's client a node with a fixed port, and returns the count of the others that it opens.
func (r *rig) dialAsRelay() (opened *uint16) {
	own, opened := r.wire.NewAddr(), new(uint16)
	r.client = r.start(own, new(crypt.NewPair(crypt.Secret{1: 2})))
	r.client.do(func() {
		r.client.OpenPort = func() (udp.Socket, error) {
			*opened++
			return r.wire.Listen(netip.AddrPortFrom(own.Addr(), *opened)), nil
		}
	})
	r.dial()
	return opened
}

// spoilFlowsUntil swallows for good the packets of each port that sends to the server before a time, as a NAT's wrong entry does.
func (r *rig) spoilFlowsUntil(until time.Time) {
	server, spoilt := r.server.socket.LocalAddr(), map[netip.AddrPort]bool{}
	r.setFate(func(p memnet.Packet) []time.Duration {
		if p.To == server && (spoilt[p.From] || time.Now().Before(until)) {
			spoilt[p.From] = true
			return nil
		}
		return onTime
	})
}

func TestALinkOpensFromAnotherPortWhenItsOwnLeadsNowhere(t *testing.T) {
	for spoiltFor, openWithin := range map[time.Duration]time.Duration{time.Second: 3 * time.Second, 5 * time.Second: 18 * time.Second} {
		simulate(t, func(t *testing.T, r *rig) {
			r.spoilFlowsUntil(time.Now().Add(spoiltFor))
			r.dialAsRelay()
			if r.pass(openWithin); !r.client.link.Open() {
				t.Fatalf("no link after %v", openWithin)
			}
			r.checkCarries(200)
			inUse := len(r.client.detours)
			r.client.do(r.client.link.Close)
			if r.pass(2 * SweepPeriod); inUse != 1 || len(r.client.detours) != 0 || len(r.server.closed) != 1 {
				t.Errorf("%d further ports with the link and %d after it; the server saw the endings %v", inUse, len(r.client.detours), r.server.closed)
			}
		})
	}
}

func TestALinkKeepsToItsOwnPortIfThePeerWasOnlyDown(t *testing.T) {
	for downFor, wantOpened := range map[time.Duration]uint16{0: 0, 6 * time.Second: 1} {
		simulate(t, func(t *testing.T, r *rig) {
			back := time.Now().Add(downFor)
			r.setFate(func(memnet.Packet) []time.Duration {
				if time.Now().Before(back) {
					return nil
				}
				return onTime
			})
			opened := r.dialAsRelay()
			r.pass(time.Minute)
			if from := r.server.link.Addr(); from != r.client.socket.LocalAddr() || *opened != wantOpened || len(r.client.detours) != 0 {
				t.Errorf("the link is from %v; %d ports were opened, and %d still are", from, *opened, len(r.client.detours))
			}
		})
	}
}
