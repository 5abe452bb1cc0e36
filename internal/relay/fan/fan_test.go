package fan

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/split"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/lab/memnet"
)

// host counts the cells that reach it, and rescues those on its silent links.
type host struct {
	*link.Endpoint
	socket  *memnet.Socket
	fan     Fan
	arrived map[uint32]bool
}

func (h *host) Accept(*link.Link) bool         { return true }
func (h *host) Silent(l *link.Link)            { l.Rescue(h.fan.Rescue) }
func (h *host) Closed(*link.Link, reason.Code) {}
func (h *host) Sweep(clock.Time)               {}

func (h *host) Receive(_ *link.Link, c *cell.Cell) {
	h.arrived[uint32(c.Body()[0])<<8|uint32(c.Body()[1])] = true
	h.Cells.Free(c)
}

var shares = [split.Legs]uint16{150, 200, 280, 370}

// fanOut gives an entry a leg to each of four middles with the given bandwidths.
func fanOut(t *testing.T, mbit [split.Legs]int64) (entry *host, middles [split.Legs]*host) {
	wire, key := new(memnet.Network), crypt.NewPair(crypt.NewSecret())
	wire.Filter(func(p memnet.Packet) bool {
		time.AfterFunc(5*time.Millisecond, func() { wire.Inject(p) })
		return false
	})
	start := func(mbit int64) *host {
		h := &host{socket: wire.Listen(wire.NewAddr()), arrived: map[uint32]bool{}}
		h.Endpoint = link.NewEndpoint(link.Config{Socket: h.socket, Handler: h, Key: &key, Bandwidth: mbit * 1e6, Memory: 1 << 30})
		h.fan.Endpoint = h.Endpoint
		go func() { _ = h.Run() }()
		t.Cleanup(func() { _ = h.Close() })
		return h
	}
	entry = start(100)
	entry.Lock()
	for slot := range middles {
		middles[slot] = start(mbit[slot])
		l := testkit.Must(entry.Dial(middles[slot].socket.LocalAddr(), key.Public, link.Policy{Patience: time.Hour, Capacity: mbit[slot] * 1e6}))
		entry.fan.Set(slot, &Leg{Link: l, Share: shares[slot]})
	}
	entry.Unlock()
	time.Sleep(time.Second)
	return entry, middles
}

func TestFanSplitsByWhatEachLegCanTake(t *testing.T) {
	const cells = 4000
	fast, rank := [split.Legs]int64{1000, 1000, 1000, 1000}, [split.Legs]int{2, 0, 1, 3}
	bulk, chat := split.Advice{Rank: rank}.Route(), split.Advice{Rank: rank, Copies: 1}.Route()
	avoiding := func(slots ...bool) split.Route {
		return split.Advice{Rank: rank, Avoid: [split.Legs]bool(slots)}.Route()
	}
	for name, test := range map[string]struct {
		mbit  [split.Legs]int64
		route split.Route
		chat  bool
		dead  []int
		want  [split.Legs]float64
	}{
		"bulk by published share":   {fast, bulk, false, nil, [split.Legs]float64{.15, .20, .28, .37}},
		"bulk that avoids two":      {fast, avoiding(true, false, false, true), false, nil, [split.Legs]float64{0, .42, .58, 0}},
		"bulk that avoids them all": {fast, avoiding(true, true, true, true), false, nil, [split.Legs]float64{.15, .20, .28, .37}},
		"bulk by capacity":          {[split.Legs]int64{2, 5, 20, 50}, bulk, false, nil, [split.Legs]float64{.03, .06, .26, .65}},
		"bulk past a dead leg":      {fast, bulk, false, []int{3}, [split.Legs]float64{.24, .32, .44, 0}},
		"chat that has become bulk": {[split.Legs]int64{1000, 1000, 2, 1000}, chat, false, nil, [split.Legs]float64{.97, 0, .03, 0}},
		"chat on the quickest":      {fast, chat, true, nil, [split.Legs]float64{0, 0, 1, 0}},
		"chat on two":               {fast, split.Advice{Rank: rank, Copies: 2}.Route(), true, nil, [split.Legs]float64{1, 0, 1, 0}},
		"chat past dead legs":       {fast, chat, true, []int{2, 0}, [split.Legs]float64{0, 1, 0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				entry, middles := fanOut(t, test.mbit)
				for _, slot := range test.dead {
					_ = middles[slot].socket.Close()
				}
				entry.Lock()
				for i := range cells {
					c := entry.numbered(i)
					c.Route, c.Bulk = test.route, !test.chat
					entry.fan.Send(c, cells)
					if test.chat { // a circuit's cells are chat only while they are sparse
						entry.Unlock()
						time.Sleep(50 * time.Millisecond)
						entry.Lock()
					}
				}
				entry.Unlock()
				time.Sleep(time.Minute)
				synctest.Wait()
				all := map[uint32]bool{}
				for slot, middle := range middles {
					if got := float64(len(middle.arrived)) / cells; math.Abs(got-test.want[slot]) > 0.03+test.want[slot]/8 {
						t.Errorf("slot %d took %.2f of the cells, want %.2f", slot, got, test.want[slot])
					}
					for number := range middle.arrived {
						all[number] = true
					}
				}
				if len(all) != cells {
					t.Errorf("%d of %d cells arrived", len(all), cells)
				}
			})
		})
	}
}

// The fast legs would take all of a burst before the slow one had sent its first cells.
func TestSlowLegTakesItsShareOfABurst(t *testing.T) {
	const cells = 256
	synctest.Test(t, func(t *testing.T) {
		entry, middles := fanOut(t, [split.Legs]int64{4, 100, 100, 100})
		entry.Lock()
		for i := range cells {
			c := entry.numbered(i)
			c.Route, c.Bulk = split.Advice{Rank: [split.Legs]int{0, 1, 2, 3}}.Route(), true
			entry.fan.Send(c, cells)
		}
		entry.Unlock()
		time.Sleep(time.Minute)
		synctest.Wait()
		if got := float64(len(middles[0].arrived)) / cells; got < 0.1 || got > 0.3 {
			t.Errorf("the slow leg took %.2f", got)
		}
	})
}

func (h *host) numbered(i int) *cell.Cell {
	return h.Cells.New(cell.Data, 0).Append(byte(i>>8), byte(i)).Append(make([]byte, 1100)...)
}

func TestADetourIsTakenOnlyWhenItSavesTime(t *testing.T) {
	route := split.Advice{Rank: [split.Legs]int{0, 1, 2, 3}, Detour: [split.Legs]time.Duration{3: 120 * time.Millisecond}}.Route()
	for cells, taken := range map[int]bool{100: false, 2000: true} {
		synctest.Test(t, func(t *testing.T) {
			entry, middles := fanOut(t, [split.Legs]int64{20, 20, 20, 20})
			entry.Lock()
			for i := range cells {
				c := entry.numbered(i)
				c.Route, c.Bulk = route, true
				entry.fan.Send(c, cells)
			}
			entry.Unlock()
			time.Sleep(time.Minute)
			synctest.Wait()
			if far := len(middles[3].arrived); far > cells/8 != taken || far > 0 != taken {
				t.Errorf("the long leg took %d of %d cells", far, cells)
			}
		})
	}
}
