package replay

import (
	"context"
	"fmt"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
	"lanternpost/lab/figures"
	"lanternpost/lab/memnet"
	"lanternpost/lab/netem"
	"lanternpost/lab/scenario"
)

// Phones describes people who each open the app and send one message, in a network that is otherwise idle.
// Every relay runs the real code, and they share one tracker.
type Phones struct {
	Count   int           `name:"phones" default:"1000"`
	Gap     time.Duration `default:"50ms" help:"Between two phones."`
	Mbit    float64       `default:"10" help:"A phone's line."`
	Delay   time.Duration `default:"20ms" help:"What that line adds each way."`
	Loss    float64       `help:"Percent that it loses each way."`
	Slept   int           `help:"Hours since a phone's consensus."`
	Draws   float64       `default:"720000" help:"Other users' paths. The links that they would have opened need no handshake."`
	Prekeys int           `help:"How many the consensus lists, if there are more inboxes than are played."`
	Churn   float64       `default:"0.02" help:"The part of the relays that join in a day, and the part that leave."`
}

// Visit is what one phone saw.
type Visit struct {
	Directory, First  time.Duration // until the consensus, and until the receipt
	Distance, ToEntry time.Duration // round trips: by the shortest leg, and to the entry
	Down              int64         // bytes on its line, up to the receipt
}

// PlayPhones returns each phone's visit, and the bytes that relays sent for each.
func PlayPhones(t *testing.T, config Config, p Phones) (visits []Visit, relayBytes int64) {
	inWorld(t, config, func(t *testing.T, w *world) {
		w.witness = newWitness(w)
		post := newPost(w)
		for _, s := range post.services {
			s.answer = func(context.Context, *inbox.Inbox, inbox.Message) error { return nil }
		}
		w.destination = func(ctx context.Context, h *host) { post.services[h.index].run(ctx) }
		w.council = newCouncil(w)
		w.council.collectPrekeys(max(p.Prekeys-len(w.scenario.OfKind(scenario.Destination)), 0))
		held := w.council.publishPast(p)
		w.startListedRelays(p.Draws)
		time.Sleep(2 * bootTime)
		relays := w.scenario.OfKind(scenario.Relay)
		for _, i := range relays {
			w.topology.Link(i).TakeUsage()
		}

		var all sync.WaitGroup
		visits = make([]Visit, p.Count)
		clients, inboxes := w.scenario.OfKind(scenario.Client), w.scenario.OfKind(scenario.Destination)
		random := rand.New(rand.NewPCG(config.Seed, 77))
		for i := range visits {
			beside, to := clients[random.IntN(len(clients))], inboxes[random.IntN(len(inboxes))]
			all.Go(func() { visits[i] = w.visit(p, i, beside, to, post.inboxAddress(to), held) })
			time.Sleep(p.Gap)
		}
		all.Wait()
		for _, i := range relays {
			relayBytes += w.topology.Link(i).TakeUsage().Up.Bytes
		}
	})
	return visits, relayBytes / int64(p.Count)
}

// startListedRelays starts them on the authorities' tracker. A handshake takes no time if so many draws would have opened its link.
func (w *world) startListedRelays(draws float64) {
	const hello, welcome = 0x30, 0x31
	doc, byAddr, luck := w.council.newest, map[netip.AddrPort]*consensus.Relay{}, maphash.MakeSeed()
	for _, h := range w.hosts {
		if own := doc.Lookup(h.identity.ID()); own != nil {
			byAddr[own.Addr] = own
			h.starts++
			r := h.newRelay(h.relayConfig(w.council.tracker))
			w.running.Go(func() { h.serveRelay(w.ctx, r) })
		}
	}
	w.network.Filter(func(p memnet.Packet) bool {
		from, to := byAddr[p.From], byAddr[p.To]
		if p.Data[0] == welcome {
			from, to = to, from
		} else if p.Data[0] != hello {
			return true
		}
		if from == nil || to == nil || float64(maphash.Comparable(luck, [2]netip.AddrPort{from.Addr, to.Addr}))/math.MaxUint64 >= chanceOpen(doc, from, to, draws) {
			return true
		}
		w.network.Deliver(p)
		return false
	})
}

// chanceOpen is the chance that some of so many draws have crossed the link from one relay to the next.
func chanceOpen(doc *consensus.Document, from, to *consensus.Relay, draws float64) float64 {
	pools := doc.Pools()
	end, ends, middle := from, pools.Entries.Total(), to
	if to.Side == consensus.Exit && (from.Side != consensus.Entry || to.MiddleWeight == 0) {
		end, ends, middle = to, pools.Exits.Total(), from
	}
	return -math.Expm1(-draws * float64(end.EndWeight) / float64(ends) * float64(middle.MiddleWeight) / float64(pools.Tiers[middle.Tier].Total()))
}

// visit is one phone's, which is in the region of the host beside, and holds a consensus from before it slept.
func (w *world) visit(p Phones, number, beside, to int, inboxAddress string, held directory.Signed) (v Visit) {
	index := w.topology.Add(p.Mbit, beside)
	machine, line := w.network.AddHost(index, netip.AddrFrom4([4]byte{11, byte(number), byte(number >> 8), 1})), w.topology.Link(index)
	for i, direction := range []*netem.Line{line.Up, line.Down} {
		direction.Seed(w.config.Seed<<24 + uint64(2*index+i))
		direction.Change(func(c *netem.Conditions) { c.Delay, c.LossPercent = p.Delay, p.Loss })
	}
	cfg := w.council.phoneConfig()
	var behind atomic.Int64
	var drawn atomic.Pointer[path.Path]
	behind.Store(int64(time.Duration(p.Slept) * time.Hour))
	began := time.Now()
	*rig.Of(&cfg) = rig.Hooks{
		Socket: machine.ListenUDP(port), NoTunnel: true, Asleep: true, DrawEntries: true,
		Clock: func() time.Time { return time.Now().Add(-time.Duration(behind.Load())) },
		OnTracker: func(t *directory.Tracker) {
			testkit.Must(0, t.Offer(held))
			t.OfferStems(w.council.lasting)
		},
		OnCircuit: func(_ string, circuit *client.Conn) {
			if drawn.CompareAndSwap(nil, new(circuit.Path())) {
				v.Directory = time.Since(began)
			}
		},
	}
	phone := testkit.Must(lanternpost.New(cfg))
	defer phone.Close()
	behind.Store(0)

	ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
	defer cancel()
	if delivery, err := testkit.Must(phone.OpenStream(inboxAddress)).Send(ctx, fmt.Appendf(nil, "%200d", number)); err == nil {
		_ = delivery.Wait(ctx) // a failure counts as the whole minute
	}
	if v.First, v.Down = time.Since(began), line.TakeUsage().Down.Bytes; drawn.Load() != nil {
		v.Distance, v.ToEntry = w.roundTrips(*drawn.Load(), beside, to, 2*p.Delay)
	}
	return v
}

// roundTrips returns a path's by its shortest leg, and to its entry.
func (w *world) roundTrips(way path.Path, from, to int, added time.Duration) (whole, toEntry time.Duration) {
	region := func(r consensus.Relay) string { return w.witness.byID[r.ID].Region }
	trip := func(regions ...string) time.Duration {
		return added + time.Duration(figures.RoundTrip(w.scenario, regions...)*float64(time.Millisecond))
	}
	whole = time.Hour
	for _, leg := range way.Legs {
		whole = min(whole, trip(w.hosts[from].Region, region(way.Entry), region(leg.Middle), region(way.Exit), w.hosts[to].Region))
	}
	return whole, trip(w.hosts[from].Region, region(way.Entry))
}

func (c *council) phoneConfig() lanternpost.Config {
	cfg := lanternpost.Config{MemoryOnly: true, Entries: c.entries}
	for _, a := range c.authorities {
		cfg.Authorities = append(cfg.Authorities, lanternpost.Authority{Key: a.ID.String(), Address: a.Address})
	}
	return cfg
}
