package circuittest

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/udp"
	"lanternpost/lab/memnet"
	"lanternpost/lab/netem"
)

var (
	searchSeed   = flag.Uint64("search-seed", 1, "the seed of the searching adversary's policies")
	searchRounds = flag.Int("search-rounds", 12, "how many policies it tries in each role")
	steeringDays = flag.Int("steering-days", 0, "clients for which TestAccomplicesShareOfADay plays a day")
)

// moments are the times, in milliseconds, around which the client's and the inbox's timers fire.
var moments = []float64{0, 400, 600, 1200, 1500, 3500, 4000, 10_000, 12_000, 15_000, 25_000, 28_000, 60_000}

func drawMoment(rng *rand.Rand) time.Duration {
	return time.Duration(moments[rng.IntN(len(moments))] * (0.9 + 0.2*rng.Float64()) * float64(time.Millisecond))
}

// ruleActions is a multiple of the number of things that each role can do.
const ruleActions = 840

// rule is one part of a policy: what to do to which traffic, and when. Each role reads it in its own way.
type rule struct {
	Action, Kind int
	Forward      bool
	From, For    time.Duration // of a circuit's or a connection's age
	Repeats      bool
	Odds         float64
	Time         time.Duration // of a delay or a silence
}

func drawRule(rng *rand.Rand) rule {
	r := rule{Action: rng.IntN(ruleActions), Kind: rng.IntN(6), Forward: rng.IntN(2) == 0, For: time.Hour, Odds: 1, Time: drawMoment(rng)}
	if rng.IntN(2) == 0 {
		r.From = drawMoment(rng)
	}
	if rng.IntN(2) == 0 {
		r.For, r.Repeats = drawMoment(rng)+100*time.Millisecond, rng.IntN(2) == 0
	}
	if rng.IntN(3) == 0 {
		r.Odds = rng.Float64()
	}
	return r
}

func (r rule) holds(age time.Duration) bool {
	if r.Repeats {
		age %= r.From + r.For + time.Second
	}
	return age >= r.From && age < r.From+r.For && rand.Float64() < r.Odds
}

type policy []rule

// feignsFull says whether the adversary also claims all the time to be short of CPU, which makes others more patient.
func (p policy) feignsFull() bool { return p[0].Action >= ruleActions/2 }

// feignFull has the entry say so to its clients and middles, until stop is called.
func (e *playedEntry) feignFull() (stop func()) {
	done := make(chan struct{})
	go func() {
		for {
			e.do(func() {
				for _, circuit := range e.circuits {
					for _, end := range append(circuit.legs[:], circuit.client) {
						e.sendTo(linkEnd{link: end.link}, cell.Shedding)
					}
				}
			})
			select {
			case <-time.After(3 * time.Second):
			case <-done:
				return
			}
		}
	}()
	return func() { close(done) }
}

// lateSeeming makes a relay believe that its packets have lain unread, so that it says that it sheds.
type lateSeeming struct{ udp.Socket }

func (s lateSeeming) Read(batch []udp.Datagram) (int, error) {
	n, err := s.Socket.Read(batch)
	for i := range n {
		batch[i].Arrived = time.Now().Add(-100 * time.Millisecond)
	}
	return n, err
}

// search plays fresh policies and variations of the most harmful so far, and returns that one.
// harm guides it towards policies that come near to breaking a promise.
func search(t *testing.T, play func(*testing.T, policy) (harm float64)) (worst policy) {
	t.Logf("-search-seed %d", *searchSeed)
	rng, most := rand.New(rand.NewPCG(*searchSeed, 0)), 0.0
	for round := range *searchRounds {
		p := policy{drawRule(rng), drawRule(rng)}
		if round%2 == 1 {
			p = slices.Clone(worst)
			if i := rng.IntN(len(p) + 1); i < len(p) {
				p[i] = drawRule(rng)
			} else if len(p) < 5 {
				p = append(p, drawRule(rng))
			}
		}
		if harm := play(t, p); harm >= most {
			worst, most = p, harm
		}
		if t.Failed() {
			t.Fatalf("round %d played %+v", round, p)
		}
	}
	t.Logf("the most harmful policy scored %.1f: %+v", most, worst)
	return worst
}

// atEntry returns a played entry's conduct.
func (p policy) atEntry() func(*playedCircuit, *cell.Cell, bool) bool {
	return func(circuit *playedCircuit, c *cell.Cell, forward bool) bool {
		e, data := circuit.entry, c.Kind == cell.Data
		kinds := [...]bool{true, true, data, data && c.Len() < 200, data && c.Len() >= 200, c.Kind == cell.Joined}
		for _, r := range p {
			if !kinds[r.Kind] || r.Forward != forward && r.Kind != 0 || !r.holds(time.Since(circuit.began)) {
				continue
			}
			switch deliver := circuit.deliver; r.Action % 8 {
			case 0, 1: // it drops the cell
			case 2, 3:
				time.AfterFunc(r.Time, func() { e.do(deliver) })
			case 4:
				lies := []reason.Code{reason.Silent, reason.Overloaded, reason.Draining, reason.ExitLost, reason.Expired, reason.StaleEpoch, reason.Unreachable}
				circuit.sayLegsDown(lies[r.Action/8%len(lies)])
			case 5:
				e.sendTo(circuit.client, cell.Destroy, byte(reason.Unknown))
			case 6:
				circuit.dropLegs()
			case 7:
				e.line.Set(netem.Settings{Mbit: 1000, CutIn: r.Forward, CutOut: true})
				time.AfterFunc(r.Time, func() { e.line.Set(netem.Settings{Mbit: 1000}) })
			}
			return false
		}
		return true
	}
}

// meddle plays a policy on the bytes between an exit and the inbox, and returns the inbox's end.
func (p policy) meddle(exit net.Conn) net.Conn {
	near, far := net.Pipe()
	began := time.Now()
	pump := func(to, from net.Conn, forward bool) {
		defer to.Close()
		defer from.Close()
		for buffer := make([]byte, 4096); ; {
			n, err := from.Read(buffer)
			i := slices.IndexFunc(p, func(r rule) bool { return r.Forward == forward && r.holds(time.Since(began)) })
			switch {
			case i < 0:
			case p[i].Action%5 == 0:
				_, _ = io.Copy(io.Discard, from)
				return
			case p[i].Action%5 == 1:
				time.Sleep(p[i].Time)
			case p[i].Action%5 == 2:
				time.Sleep(p[i].Time)
				return
			case p[i].Action%5 == 3:
				buffer[n/2] ^= 1
			default:
				for j := range n {
					time.Sleep(p[i].Time / 8)
					if _, err := to.Write(buffer[j : j+1]); err != nil {
						return
					}
				}
				n = 0
			}
			if _, failed := to.Write(buffer[:n]); err != nil || failed != nil {
				return
			}
		}
	}
	go pump(near, exit, true)
	go pump(exit, near, false)
	return far
}

// chat sends a message at even gaps, and returns the longest wait. One that is never saved waits for an hour.
func (s *source) chat(t *testing.T, length, gap, patience time.Duration, saved func()) (longest time.Duration) {
	var mu sync.Mutex
	var sending sync.WaitGroup
	for began := time.Now(); time.Since(began) < length; time.Sleep(gap) {
		sending.Go(func() {
			sent, wait := time.Now(), time.Hour
			if s.send(t, patience) {
				wait = time.Since(sent)
				saved()
			}
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, wait)
		})
	}
	sending.Wait()
	return longest
}

// withManyEntries is withPlayedEntry with enough honest entries to show whether a user leaves one.
func withManyEntries() []Spec {
	return spread(append(withPlayedEntry(), slices.Repeat([]Spec{{Side: consensus.Entry, Mbit: 20}}, 4)...))
}

func checkEntriesKept(t *testing.T, s *source, entries []keys.ID) {
	if now := entriesIn(s.file); len(entries) != 2 || len(now) < 2 || !slices.Equal(now[:2], entries) || s.circuits()[0].EntriesLeft() > 0 {
		t.Error("the user has left an entry")
	}
}

// settle lets a policy's delays run out.
func settle(s *source) {
	s.stop()
	time.Sleep(2 * time.Minute)
}

// No exit is the entry's accomplice here, so it attacks every circuit. One draw would be a gain.
func searchForEntryPolicy(t *testing.T) policy {
	return search(t, func(t *testing.T, p policy) (harm float64) {
		Simulate(t, withManyEntries(), func(t *testing.T, n *Network) {
			if entry := n.playEntry(n.Nodes[0], p.atEntry()); p.feignsFull() {
				defer entry.feignFull()()
			}
			s := n.newSource(t, n.hostInboxBehind(func(conn net.Conn) net.Conn { return conn }))
			defer settle(s)
			time.Sleep(time.Millisecond)
			entries := entriesIn(s.file)
			longest := s.chat(t, 5*time.Minute, 40*time.Second, 2*time.Minute, func() {})
			if s.exitsShown() > 1 || longest > 90*time.Second {
				t.Errorf("the entry got %d draws, and a message waited %v", s.exitsShown(), longest)
			}
			checkEntriesKept(t, s, entries)
			harm = float64(len(s.circuits())) + longest.Seconds()/10
		})
		return harm
	})
}

func TestASearchingEntryGetsNoDraw(t *testing.T) {
	t.Parallel()
	searchForEntryPolicy(t)
}

// The first exit meddles with its packets and with the connection to the inbox. The others are honest.
func TestASearchingExitHoldsNoMessageForLong(t *testing.T) {
	t.Parallel()
	search(t, func(t *testing.T, p policy) (harm float64) {
		specs := withManyEntries()
		specs[0].Absent, specs[0].Mbit, specs[1].Mbit = false, 20, 2_000_000
		if p.feignsFull() {
			specs[1].Wrap = func(s udp.Socket) udp.Socket { return lateSeeming{s} }
		}
		Simulate(t, specs, func(t *testing.T, n *Network) {
			exit, began := n.Nodes[1].Listed, time.Now()
			var victim atomic.Pointer[source]
			n.Wire.Filter(func(packet memnet.Packet) bool {
				for _, r := range p {
					if r.Kind < 2 && map[bool]any{true: packet.To, false: packet.From}[r.Forward] == exit.Addr && r.holds(time.Since(began)) {
						if r.Kind == 1 {
							time.AfterFunc(r.Time, func() { n.Wire.Inject(packet) })
						}
						return false
					}
				}
				return true
			})
			s := n.newSource(t, n.hostInboxBehind(func(conn net.Conn) net.Conn {
				if circuits := victim.Load().circuits(); circuits[len(circuits)-1].Path().Exit.ID == exit.ID {
					return p.meddle(conn)
				}
				return conn
			}))
			victim.Store(s)
			defer settle(s)
			time.Sleep(time.Millisecond)
			entries := entriesIn(s.file)
			var longest time.Duration
			for time.Since(began) < 5*time.Minute {
				longest = max(longest, s.chat(t, time.Second, 40*time.Second, 5*time.Minute, func() {}))
			}
			// A stream waits 28 s for an answer, and as long for a successor's handshake. At worst one circuit
			// has moved and counts for neither entry, and two successors fail in turn.
			if s.exitsShown() > 2 || longest > 5*28*time.Second+10*time.Second {
				t.Errorf("%d exits were shown, and a message waited %v", s.exitsShown(), longest)
			}
			checkEntriesKept(t, s, entries)
			harm = longest.Seconds()
		})
		return harm
	})
}

func TestASearchingInboxMovesNobodyFromTheirEntries(t *testing.T) {
	t.Parallel()
	search(t, func(t *testing.T, p policy) (harm float64) {
		specs := withManyEntries()
		specs[0].Absent, specs[0].Mbit = false, 20
		Simulate(t, specs, func(t *testing.T, n *Network) {
			s := n.newSource(t, n.hostInboxBehind(p.meddle))
			defer settle(s)
			time.Sleep(time.Millisecond)
			entries := entriesIn(s.file)
			s.chat(t, 5*time.Minute, 40*time.Second, 2*time.Minute, func() {})
			checkEntriesKept(t, s, entries)
			third := slices.ContainsFunc(s.circuits(), func(c *client.Conn) bool { return !slices.Contains(entries, c.Path().Entry.ID) })
			if budget := 2 + path.RedrawBurst + int(shortestTerm/path.RedrawInterval); third || s.exitsShown() > budget {
				t.Errorf("%d exits were shown, and a third entry: %v", s.exitsShown(), third)
			}
			harm = float64(s.exitsShown()) + float64(len(s.circuits()))/100
		})
		return harm
	})
}

// The entry plays the most harmful policy that the search finds, and each sabotage in turn, on every
// circuit whose exit is not its accomplice.
func TestAccomplicesShareOfADay(t *testing.T) {
	if *steeringDays == 0 {
		t.Skip("a measurement: set -steering-days")
	}
	conducts := []func(*playedCircuit, *cell.Cell, bool) bool{searchForEntryPolicy(t).atEntry()}
	for _, sabotage := range sabotages {
		conducts = append(conducts, conducts[0], sabotage)
	}
	for use, gap := range map[string]time.Duration{"a message every 2 minutes": 2 * time.Minute, "every 15 minutes": 15 * time.Minute, "impatient runs": 0} {
		var sent, caught atomic.Int32
		t.Run(use, func(t *testing.T) {
			for day := range *steeringDays {
				t.Run(fmt.Sprint(day), func(t *testing.T) {
					t.Parallel()
					Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
						accomplice := n.Nodes[1].Listed.ID
						n.playEntry(n.Nodes[0], func(circuit *playedCircuit, c *cell.Cell, forward bool) bool {
							return circuit.exit == accomplice || conducts[day%len(conducts)](circuit, c, forward)
						})
						s := n.newSource(t, n.hostInboxBehind(func(conn net.Conn) net.Conn { return conn }))
						defer settle(s)
						count := func() {
							if sent.Add(1); *s.lastExit.Load() == accomplice {
								caught.Add(1)
							}
						}
						if gap > 0 {
							s.chat(t, 24*time.Hour, gap, time.Hour, count)
							return
						}
						for saved := 0; saved < 144; s.start(t) { // the user gives up after 1.7 s, and starts again
							if s.send(t, 1700*time.Millisecond) {
								count()
								saved++
							}
							s.stop()
						}
					})
				})
			}
		})
		gain := 20 * float64(caught.Load()) / float64(sent.Load())
		if t.Logf("%s: %.2f times its share of %d messages", use, gain, sent.Load()); gain > 1.25 {
			t.Fail()
		}
	}
}
