package circuittest

import (
	"io"
	"maps"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
	"lanternpost/lab/netem"
)

func withEntries(count int) []Spec {
	return spread(append(Standard(100, 1), slices.Repeat([]Spec{{Side: consensus.Entry, Mbit: 100}}, count-1)...))
}

// watcher is a user's network. It notes whom the user tries, and may meddle.
type watcher struct {
	mu     sync.Mutex
	tried  map[netip.AddrPort]bool
	passes func(relay netip.AddrPort, outbound bool, size int) bool
}

func (n *Network) watch(user netip.AddrPort) *watcher {
	w := &watcher{tried: map[netip.AddrPort]bool{}}
	n.Wire.Filter(func(p memnet.Packet) bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		switch {
		case p.From == user:
			w.tried[p.To] = true
			return w.passes == nil || w.passes(p.To, true, len(p.Data))
		case p.To == user:
			return w.passes == nil || w.passes(p.From, false, len(p.Data))
		}
		return true
	})
	return w
}

func (w *watcher) meddle(passes func(relay netip.AddrPort, outbound bool, size int) bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.passes = passes
}

// forget returns whom the user has tried since the last call.
func (w *watcher) forget() []netip.AddrPort {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer clear(w.tried)
	return slices.Collect(maps.Keys(w.tried))
}

// standInsOf returns the addresses of the stand-ins that all users of an entry share.
func (n *Network) standInsOf(first keys.ID) (shared []netip.AddrPort) {
	doc := n.Directory.Current()
	list := path.StandInsOf(doc, doc.Lookup(first))
	relays := directory.RestrictedSpares(doc, list.Spare, nil)
	for place := range path.StandInPlaces { // where two places draw one entry, the order decides which of them draws again
		relays = append(relays, list.From(place, path.StandInPlaces)...)
	}
	for _, r := range relays {
		shared = append(shared, r.Addr)
	}
	return shared
}

// checkShared checks that a user has tried its first entry and others, and that all of them follow from the first.
func (n *Network) checkShared(t *testing.T, first keys.ID, tried []netip.AddrPort) {
	t.Helper()
	shared := append(n.standInsOf(first), n.Node(first).Listed.Addr)
	telling := slices.ContainsFunc(tried, func(a netip.AddrPort) bool { return !slices.Contains(shared, a) })
	if telling || len(tried) < 2 || !slices.Contains(tried, n.Node(first).Listed.Addr) {
		t.Errorf("the user tried %v, and all users of its entry share %v", tried, shared)
	}
}

// blockings are ways for a network to fail the first entry. Each says whether a packet passes.
var blockings = map[string]func(first netip.AddrPort) func(netip.AddrPort, bool, int) bool{
	"it blocks the entry": func(first netip.AddrPort) func(netip.AddrPort, bool, int) bool {
		return func(relay netip.AddrPort, _ bool, _ int) bool { return relay != first }
	},
	"it drops the entry's long packets": func(first netip.AddrPort) func(netip.AddrPort, bool, int) bool {
		return func(relay netip.AddrPort, outbound bool, size int) bool {
			return relay != first || outbound || size < 300
		}
	},
	"it drops long packets to the entry": func(first netip.AddrPort) func(netip.AddrPort, bool, int) bool {
		return func(relay netip.AddrPort, outbound bool, size int) bool {
			return relay != first || !outbound || size < 300
		}
	},
	"it blocks each entry that is sent a circuit": func(first netip.AddrPort) func(netip.AddrPort, bool, int) bool {
		blocked := map[netip.AddrPort]bool{first: true}
		return func(relay netip.AddrPort, outbound bool, size int) bool {
			blocked[relay] = blocked[relay] || outbound && size > 400
			return !blocked[relay]
		}
	},
}

// Two networks fail a user's first entry in the same way, and compare whom the user then tries, apart from the stand-ins that all
// users of that entry share. Chance alone makes a few of those the same, and makes the second entry one of them.
func TestANetworkThatBlocksEntriesLearnsOnlyTheFirst(t *testing.T) {
	t.Parallel()
	for name, blocking := range blockings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Simulate(t, withEntries(250), func(t *testing.T, n *Network) {
				const users = 24
				address, showedSecond, recognised := n.Host(echoStream), 0, 0
				for user := range users {
					file := filepath.Join(t.TempDir(), "entry")
					var seen [2][]netip.AddrPort
					var c *client.Client
					var session *client.Session
					var conn *client.Connection
					var w *watcher
					for visit := range seen {
						if visit == 0 || user%2 == 0 { // the others stay running as they move
							socket, _ := n.Socket(100)
							w, c = n.watch(socket.LocalAddr()), n.Client(socket)
							session = testkit.Must(c.NewUser(file)).NewSession()
							conn = connect(t, session, address)
							_ = conn.SetDeadline(time.Time{})
							echo(t, conn, 100, nil)
						}
						first := n.Node(entriesIn(file)[0]).Listed.Addr
						w.meddle(blocking(first))
						_, _ = conn.Write(make([]byte, 500))
						time.Sleep(10 * time.Second)
						conn.Failed() // as a stream would say by now
						successor := testkit.Must(session.Connect(conn.Succession(t.Context()), address))
						time.Sleep(5 * time.Second)
						successor.Abort()
						w.meddle(nil)
						testkit.Must(io.ReadFull(conn, make([]byte, 500)))
						time.Sleep(5 * time.Second)
						tried := w.forget()
						if len(tried) < 2 {
							t.Fatal("the user tried no other entry")
						}
						shared := append(n.standInsOf(entriesIn(file)[0]), first)
						seen[visit] = slices.DeleteFunc(tried, func(a netip.AddrPort) bool { return slices.Contains(shared, a) })
						if visit == 1 || user%2 == 0 {
							c.Close()
						} else {
							c.NetworkChanged()
						}
					}
					second := n.Node(entriesIn(file)[1]).Listed.Addr
					if slices.Contains(seen[0], second) {
						showedSecond++
					}
					if slices.ContainsFunc(seen[0], func(a netip.AddrPort) bool { return slices.Contains(seen[1], a) }) {
						recognised++
					}
				}
				t.Logf("of %d users, %d showed their second entry, and %d some other entry twice", users, showedSecond, recognised)
				if showedSecond > users/6 || recognised > users/6 {
					t.Error("that is more than chance explains")
				}
			})
		})
	}
}

// The network blocks the first entry, and feigns a move again and again, in the hope of an accomplice.
func TestANetworkThatFeignsMovesGetsFewDraws(t *testing.T) {
	t.Parallel()
	feignMoves(t, 8, 8, 8, 8, 8, 8, 8)
}

// feignMoves takes, for each hour, the most entries that the user may have met by then.
func feignMoves(t *testing.T, limits ...int) {
	Simulate(t, withEntries(60), func(t *testing.T, n *Network) {
		v := &visitor{n: n, file: filepath.Join(t.TempDir(), "entry"), contacted: map[netip.AddrPort]bool{}}
		first, _ := v.visit(t, func(*consensus.Relay) bool { return true })
		met := map[keys.ID]bool{}
		for hour, most := range limits {
			for range 8 {
				entry, _ := v.visit(t, func(r *consensus.Relay) bool { return r.ID != first })
				met[entry] = true
			}
			if len(met) > most || len(met) < 2 || met[keys.ID{}] {
				t.Fatalf("in hour %d the user has met %d entries, or none", hour, len(met))
			}
			time.Sleep(58 * time.Minute)
		}
	})
}

// The entry's link is sound, so the user's network cannot be why it stalls.
func TestAStallBeyondTheUsersNetworkDrawsNoStandIn(t *testing.T) {
	t.Parallel()
	specs := append(withPlayedEntry(), slices.Repeat([]Spec{{Side: consensus.Entry, Mbit: 20}}, 20)...)
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		n.playEntry(n.Nodes[0], func(*playedCircuit, *cell.Cell, bool) bool { return false })
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		for range 12 {
			if !s.send(t, 3*time.Second) {
				t.Fatal("a message had no receipt")
			}
			s.stop()
			s.start(t)
		}
		for _, node := range n.Nodes[1:] {
			if node.Side == consensus.Entry && node.Stats().BytesIn > 0 && node.Listed.ID != entriesIn(s.file)[1] {
				t.Fatal("the user has met a third entry")
			}
		}
	})
}

// An entry knows the authorities' addresses, so it can pass their probes alone and keep its weight.
// It is then given ever fewer of its users' terms, even if it feigns a bad line.
func TestAnEntryThatServesOnlyProbesIsGivenFewTerms(t *testing.T) {
	t.Parallel()
	for name, loss := range map[string]float64{"its link is sound": 0, "it feigns loss": 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
				entry := n.playEntry(n.Nodes[0], func(*playedCircuit, *cell.Cell, bool) bool { return false })
				entry.line.Set(netem.Settings{Mbit: 1000, LossPercent: loss})
				socket, _ := n.Socket(100)
				user, address, given := testkit.Must(n.Client(socket).NewUser("")), n.Host(echoStream), 0
				// If the link's handshake is lost, a circuit leaves the entry before that has seen it, and so without a stall.
				shown := func() (count int) {
					entry.do(func() { count = len(entry.circuits) })
					return count
				}
				for range 250 {
					before, conn := shown(), dial(t, user.NewSession(), address)
					named := conn.Path().Entry.ID == n.Nodes[0].Listed.ID
					echo(t, conn, 100, nil)
					conn.Abort()
					if named && shown() > before {
						given++
					}
				}
				if given == 0 || given > 5 {
					t.Errorf("it was given %d terms of 250", given)
				}
			})
		})
	}
}

// Each network tries a policy of its own on the first entry's packets: it drops, holds, delays or reorders some. It
// wants a circuit to look stalled while the link looks sound. The exits are far, so that honest answers are slow.
func TestASearchingNetworkIsNotShownTheSecondEntry(t *testing.T) {
	t.Parallel()
	specs := withEntries(120)
	specs[1].Delay = 120 * time.Millisecond
	Simulate(t, specs, func(t *testing.T, n *Network) {
		const users = 24
		inbox, shown, moved := n.hostInbox(new(atomic.Bool)), 0, 0
		for user := range users {
			rng := rand.New(rand.NewPCG(uint64(user), 0))
			s := n.newSource(t, inbox)
			s.send(t, time.Minute)
			first, second := n.Node(entriesIn(s.file)[0]).Listed.Addr, n.Node(entriesIn(s.file)[1])
			before := second.Stats().EntryCells
			n.Wire.Filter(meddling(n, rng, first))
			for range 6 {
				s.send(t, 40*time.Second)
				time.Sleep(time.Duration(rng.IntN(40)) * time.Second)
			}
			n.Wire.Filter(nil)
			if second.Stats().EntryCells > before {
				shown++
			}
			if slices.ContainsFunc(s.circuits(), func(c *client.Conn) bool { return c.Path().Entry.Addr != first }) {
				moved++
			}
			s.stop()
		}
		t.Logf("of %d users, %d were moved, and %d to their second entry", users, moved, shown)
		if moved < users/4 || shown > 3 {
			t.Error("too few were moved, or more to their second entry than chance explains")
		}
	})
}

// meddling returns a random policy for the packets between an entry and its clients.
func meddling(n *Network, rng *rand.Rand, entry netip.AddrPort) func(memnet.Packet) bool {
	outbound, inOrder, drops := rng.IntN(3) == 0, rng.IntN(3) > 0, rng.IntN(5) == 0
	leastSize, hold := []int{0, 120, 200}[rng.IntN(3)], time.Duration(200+rng.IntN(1<<(9+rng.IntN(6))))*time.Millisecond
	var releaseAt time.Time
	return func(p memnet.Packet) bool {
		if outbound && (p.To != entry || n.isRelay(p.From)) || !outbound && (p.From != entry || n.isRelay(p.To)) {
			return true
		}
		switch held := time.Now().Before(releaseAt); {
		case len(p.Data) >= leastSize && drops:
			return false
		case len(p.Data) >= leastSize && !held:
			releaseAt = time.Now().Add(hold)
		case !held || !inOrder && len(p.Data) < leastSize:
			return true
		}
		p.Data, releaseAt = slices.Clone(p.Data), releaseAt.Add(time.Microsecond)
		time.AfterFunc(time.Until(releaseAt), func() { n.Wire.Inject(p) })
		return false
	}
}

// The exit is so far that its answer to a build comes after the client's first ping, and the network holds all from then on.
func TestANetworkThatHoldsOnlyTheExitsAnswerIsNotShownTheSecondEntry(t *testing.T) {
	t.Parallel()
	specs := withEntries(60)
	specs[1].Delay = 900 * time.Millisecond
	Simulate(t, specs, func(t *testing.T, n *Network) {
		const users = 10
		address, shown := n.Host(echoStream), 0
		for range users {
			socket, _ := n.Socket(100)
			file, w, began := filepath.Join(t.TempDir(), "entry"), n.watch(socket.LocalAddr()), time.Now()
			conn := dial(t, testkit.Must(n.Client(socket).NewUser(file)).NewSession(), address)
			first := conn.Path().Entry.Addr
			w.meddle(func(relay netip.AddrPort, outbound bool, _ int) bool {
				return relay != first || outbound || time.Since(began) < 820*time.Millisecond
			})
			if err := conn.Established(t.Context()); err != nil || conn.Path().Entry.Addr == first {
				t.Fatalf("the circuit has not moved after %v: %v", time.Since(began), err)
			}
			if slices.Contains(w.forget(), n.Node(entriesIn(file)[1]).Listed.Addr) {
				shown++
			}
		}
		if shown > users/2 {
			t.Errorf("%d of %d users showed their second entry", shown, users)
		}
	})
}
