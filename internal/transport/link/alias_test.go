package link

import (
	"net/netip"
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

// shown returns the ids and the counters that an observer of one address sees, both ways.
func (r *rig) shown(addr netip.AddrPort) (ids map[uint32]bool, counters []uint32) {
	ids = map[uint32]bool{}
	for _, p := range r.packets(func(p memnet.Packet) bool { return (p.From == addr || p.To == addr) && p.Data[0] == typeSealed }) {
		ids[be.Uint32(p.Data[1:])], counters = true, append(counters, be.Uint32(p.Data[prefixSize:]))
	}
	return ids, counters
}

// leads returns how far the counter from addr is ahead, at each answer under the same id.
func (r *rig) leads(addr netip.AddrPort) (leads []uint32) {
	sent := map[uint32]uint32{}
	for _, p := range r.packets(func(p memnet.Packet) bool { return p.Data[0] == typeSealed }) {
		id, counter := be.Uint32(p.Data[1:]), be.Uint32(p.Data[prefixSize:])
		if own, ok := sent[id]; ok && p.To == addr {
			leads = append(leads, own-counter)
		} else if p.From == addr {
			sent[id] = counter
		}
	}
	return leads
}

func TestNothingInTheClearLinksAClientsTwoAddresses(t *testing.T) {
	for name, move := range map[string]func(*rig){
		"after a pause": func(r *rig) {
			r.pass(time.Second)
			r.client.socket.Move(r.wire.NewAddr())
		},
		"from a dead network": func(r *rig) {
			r.client.do(func() { r.client.link.Patience = 30 * time.Second })
			r.setFate(func(memnet.Packet) []time.Duration { return nil })
			r.client.send(nil, 0, 1, 100)
			r.pass(28 * time.Second)
			r.client.socket.Move(r.wire.NewAddr())
			r.setFate(func(memnet.Packet) []time.Duration { return onTime })
			r.pass(2 * time.Second)
		},
		"when told": func(r *rig) {
			r.client.do(func() {
				r.client.socket.Move(r.wire.NewAddr())
				r.client.link.Ping()
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				r.connect()
				home := r.client.socket.LocalAddr()
				for i := range 3 * spareAliases { // so that the spares are seen to be renewed
					r.pass(time.Second)
					r.client.send(nil, i, 1, 100)
				}
				r.pass(100 * time.Millisecond)
				move(r)
				r.checkCarries(100)
				homeIDs, homeCounters := r.shown(home)
				ids, counters := r.shown(r.client.socket.LocalAddr())
				for id := range ids {
					if homeIDs[id] {
						t.Errorf("both networks saw the id %x", id)
					}
				}
				for _, before := range r.leads(home) {
					if lead := r.leads(r.client.socket.LocalAddr())[0]; lead-before+128 < 256 {
						t.Fatalf("the client's counter was %d ahead of the responder's, and then %d", before, lead)
					}
				}
				for _, before := range homeCounters {
					if counters[0]-before < 256 {
						t.Errorf("the counter went on from %d to %d", before, counters[0])
					}
				}
			})
		})
	}
}

func TestLinkOutlastsAnOutageThatUsesUpItsIDs(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.connect()
		r.setFate(func(memnet.Packet) []time.Duration { return nil })
		r.client.send(new(Queue), 0, 10, cell.MaxBody)
		for range 2 * spareAliases {
			r.pass(testPolicy.Patience / (4 * spareAliases))
			r.client.do(r.client.link.Ping)
		}
		r.setFate(func(memnet.Packet) []time.Duration { return onTime })
		r.checkCarries(100)
		r.client.do(r.client.link.Close)
		r.pass(time.Second)
		if left := r.client.byID.used + r.server.byID.used; r.server.accepted != 1 || left > 0 {
			t.Errorf("%d links left %d ids", r.server.accepted, left)
		}
	})
}

// Deriving is the costly part, and shows in what it allocates.
func TestAClientThatSkipsEverySpareIDCostsLittleMoreThanOneThatTakesTheNext(t *testing.T) {
	e := &Endpoint{}
	l := e.addLink(1, netip.AddrPort{}, [32]byte{})
	l.startAliases(crypt.NewSecret())
	cost := func(ahead int) float64 {
		return testing.AllocsPerRun(1000, func() { l.sawAlias(formerAliases + ahead) })
	}
	if next, last := cost(1), cost(spareAliases); last > next+1 || e.byID.used > len(l.aliases.known) {
		t.Errorf("the next id costs %v allocations and the last %v, and %d ids are listed", next, last, e.byID.used)
	}
}

func TestALinkOpensThoughItsIDIsAnothersSpare(t *testing.T) {
	for _, after := range []time.Duration{0, onTime[0] + ms} { // before its Hello, and before its Open
		simulate(t, func(t *testing.T, r *rig) {
			other, c := r.star(1, userPolicy)[0].out.Link, r.client
			c.do(func() { c.link = testkit.Must(c.Dial(r.server.socket.LocalAddr(), serverKey.Public, userPolicy)) })
			r.pass(after)
			r.server.do(func() {
				id := c.link.aliases.current.id
				other.aliases.known[formerAliases+1].id = id
				r.server.byID.set(id, other)
			})
			r.pass(time.Second)
			c.do(func() {
				if c.link.opening != nil {
					t.Errorf("it has not opened, after a clash at %v", after)
				}
			})
		})
	}
}
