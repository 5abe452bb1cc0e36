package replay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/lab/history"
	"lanternpost/lab/memnet"
	"lanternpost/lab/scenario"
	"lanternpost/lab/traffic"
)

// The kinds of violation, beside those of a history.
const (
	WrongBytes history.Kind = "wrong bytes" // on a plain connection
	SilentEnd  history.Kind = "silent end"  // a connection that was cut short looked whole
	Stuck      history.Kind = "stuck"       // neither an answer nor an error
	Dropped    history.Kind = "dropped"     // a circuit was ended while its ends were alive
	LeftEntry  history.Kind = "left entry"  // a user gave up an entry that the consensus had kept
	WrongPath  history.Kind = "wrong path"  // a relay that the client's consensus did not offer
	BothSides  history.Kind = "both sides"  // a relay saw clients and destinations
	Failed     history.Kind = "failed"      // a stream or a service ended with an error
	Unanswered history.Kind = "unanswered"  // a message had no answer by the end
	Slow       history.Kind = "slow"        // a message waited long after the faults had ended
)

// witness checks the promises about circuits and the consensus.
type witness struct {
	world    *world
	byID     map[keys.ID]*host
	replaced atomic.Int64 // circuits that a stream gave up as the oldest of too many spares

	mu         sync.Mutex
	violations []history.Violation
	directory  *history.Directory
	documents  []*consensus.Document
	circuits   map[string]*client.Conn // each user's newest
	open       []*followed
	// The addresses that clients have sent to, and those that destinations were dialled from.
	facesClients, facesDestinations map[netip.Addr]bool
}

func newWitness(w *world) *witness {
	x := &witness{
		world: w, byID: map[keys.ID]*host{}, directory: history.NewDirectory(), circuits: map[string]*client.Conn{},
		facesClients: map[netip.Addr]bool{}, facesDestinations: map[netip.Addr]bool{},
	}
	clients := map[netip.Addr]bool{}
	for _, h := range w.hosts {
		x.byID[h.identity.ID()], clients[h.machine.Addr()] = h, h.Kind == scenario.Client
	}
	w.network.Filter(func(p memnet.Packet) bool {
		if clients[p.From.Addr()] {
			x.locked(func() { x.facesClients[p.To.Addr()] = true })
		}
		return true
	})
	return x
}

func (x *witness) locked(work func()) {
	x.mu.Lock()
	defer x.mu.Unlock()
	work()
}

func (x *witness) violate(kind history.Kind, format string, args ...any) {
	detail := fmt.Sprintf("at %.3fs, ", x.world.meter.elapsed().Seconds()) + fmt.Sprintf(format, args...)
	x.locked(func() { x.violations = append(x.violations, history.Violation{Kind: kind, Count: 1, Detail: detail}) })
}

// watch notes when each host was last out of order, and how circuits end.
func (x *witness) watch() {
	const tick, ticksPerLook = 100 * time.Millisecond, 10
	for i := 1; traffic.Sleep(x.world.ctx, tick); i++ {
		if i%ticksPerLook == 0 {
			x.followEndings(ticksPerLook * tick)
		}
		for _, h := range x.world.hosts {
			if !h.reachable() {
				h.noteOutage()
			}
		}
	}
}

func (x *witness) published(parent, doc *consensus.Document) {
	x.locked(func() {
		x.directory.Observe(parent, doc)
		x.documents = append(x.documents, doc)
	})
}

func (x *witness) dialledFrom(h *host) {
	x.locked(func() { x.facesDestinations[h.machine.Addr()] = true })
}

func (x *witness) newestCircuit(user string) (circuit *client.Conn) {
	x.locked(func() { circuit = x.circuits[user] })
	return circuit
}

// dialled takes a new circuit, and follows it.
func (x *witness) dialled(from *host, held *consensus.Document, user string, circuit *client.Conn) {
	now := time.Now()
	x.locked(func() {
		x.circuits[user] = circuit
		x.directory.Add(held.Epoch, history.Epoch{Hashes: []string{history.Fingerprint(held)}})
	})
	x.checkPath(user, held, circuit.Path())
	if tell, p := x.world.config.OnCircuit, circuit.Path(); tell != nil {
		tell(user, now.Sub(MessagesStart), x.byID[p.Entry.ID].Name, x.byID[p.Exit.ID].Name)
	}
	from.logger.Debug("dials", "user", user, "path", x.describe(circuit))
	x.world.running.Go(func() {
		err := circuit.Established(x.world.ctx)
		if err != nil && !errors.Is(err, net.ErrClosed) && !errors.Is(err, reason.Closed) && !errors.Is(err, context.Canceled) {
			x.world.meter.failure(user, false, err)
		}
		from.logger.Debug("dialled", "user", user, "since", now, "error", err)
		if err == nil {
			to := slices.IndexFunc(x.world.hosts, func(h *host) bool {
				return h.machine.Addr() == netip.MustParseAddrPort(circuit.Destination()).Addr()
			})
			x.locked(func() {
				x.open = append(x.open, &followed{Conn: circuit, user: user, from: from, to: x.world.hosts[to], dialled: now})
			})
		}
		// A relay that was cut off, or had its clock moved, may lag an epoch through no fault of its own.
		if err == nil && !x.byID[circuit.Path().Exit.ID].troubledSince(now.Add(-held.Length)) {
			epoch := circuit.Epoch()
			x.locked(func() { x.directory.Add(epoch, history.Epoch{LastBuild: now}) })
		}
	})
}

// checkPath allows for a path that was drawn in an earlier epoch, as long as its exit is still listed.
func (x *witness) checkPath(user string, held *consensus.Document, p path.Path) {
	var documents []*consensus.Document
	x.locked(func() { documents = x.documents })
	offered := func(r consensus.Relay, position consensus.Side) {
		if !slices.ContainsFunc(documents, func(doc *consensus.Document) bool {
			listed := doc.Lookup(r.ID)
			return doc.Epoch <= held.Epoch && listed != nil && listed.Weight(position) > 0
		}) {
			x.violate(WrongPath, "%s used %s as %v, for which no epoch up to %d gave it weight", user, x.byID[r.ID].Name, position, held.Epoch)
		}
	}
	offered(p.Entry, consensus.Entry)
	offered(p.Exit, consensus.Exit)
	for _, leg := range p.Legs {
		offered(leg.Middle, consensus.MiddleOnly)
	}
	if held.Lookup(p.Exit.ID) == nil {
		x.violate(WrongPath, "%s used the exit %s, which epoch %d does not list", user, x.byID[p.Exit.ID].Name, held.Epoch)
	}
}

func (x *witness) describe(circuit *client.Conn) string {
	p := circuit.Path()
	var middles []string
	for _, leg := range p.Legs {
		middles = append(middles, x.byID[leg.Middle.ID].Name)
	}
	return fmt.Sprintf("%s > %s > %s", x.byID[p.Entry.ID].Name, strings.Join(middles, "|"), x.byID[p.Exit.ID].Name)
}

// pathlessUntil returns the end of the last epoch that offered no path among the relays that
// still work. A relay that is down at one vote stays unlisted for that whole epoch.
func (x *witness) pathlessUntil() (until time.Time) {
	var gone []keys.ID
	for _, h := range x.world.hosts {
		if !h.reachable() {
			gone = append(gone, h.identity.ID())
		}
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	until = MessagesStart.Add(-recovery)
	for _, doc := range x.documents {
		random := rand.New(rand.NewPCG(0, 0))
		entry, err := path.DrawEntry(doc, random, gone...)
		if err == nil {
			_, err = path.Draw(doc, entry, random, gone...)
		}
		if err != nil {
			until = doc.Start.Add(doc.Length)
		}
	}
	return until
}

func (x *witness) conclude() []history.Violation {
	x.mu.Lock()
	defer x.mu.Unlock()
	found := append(x.directory.Check(directory.Grace(x.documents[0].Length)), x.violations...)
	for _, h := range x.world.hosts {
		if x.facesClients[h.machine.Addr()] && x.facesDestinations[h.machine.Addr()] {
			found = append(found, history.Violation{Kind: BothSides, Count: 1, Detail: h.Name})
		}
	}
	return found
}
