package directory

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

const (
	epoch = time.Hour
	day   = 24 * time.Hour
)

// ownEntry is the identity of every client's entry.
var ownEntry = keys.ID{199}

// world is four authorities that publish hourly, on an in-memory network, in virtual time.
type world struct {
	t           *testing.T
	ctx         context.Context
	authorities []consensus.Authority
	servers     []*server
	halted      atomic.Bool // no agreement

	mu        sync.Mutex
	published []Signed
	lasting   [][]byte                   // the prekeys to list
	entries   map[keys.ID]func(net.Conn) // others do not answer
	file      []consensus.Relay          // the entries that new clients are given
}

// server is one authority's HTTP service.
type server struct {
	identity *keys.Identity
	tracker  *Tracker
	conns    chan net.Conn
	done     <-chan struct{}

	silent    atomic.Bool // takes connections, and never answers
	withholds atomic.Bool // stops taking new documents
}

func (s *server) Accept() (net.Conn, error) {
	select {
	case conn := <-s.conns:
		return conn, nil
	case <-s.done:
		return nil, net.ErrClosed
	}
}

func (s *server) Close() error   { return nil }
func (s *server) Addr() net.Addr { return &net.TCPAddr{} }

func inWorld(t *testing.T, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(context.Background())
		w := &world{t: t, ctx: ctx, entries: map[keys.ID]func(net.Conn){}}
		for i := range 4 {
			s := &server{identity: keys.Generate(), conns: make(chan net.Conn), done: ctx.Done()}
			w.servers = append(w.servers, s)
			w.authorities = append(w.authorities, consensus.Authority{ID: s.identity.ID(), Address: fmt.Sprint("authority:", i)})
		}
		for _, s := range w.servers {
			s.tracker = testkit.Must(NewTracker(TrackerConfig{Authorities: w.authorities}))
			mux := http.NewServeMux()
			s.tracker.Routes(mux, s.identity)
			go func() { _ = http.Serve(s, mux) }()
		}
		w.publish(time.Now())
		go w.agree()
		defer time.Sleep(transferLimit)
		defer cancel()
		test(t, w)
	})
}

func (w *world) agree() {
	untilVote := func() time.Duration { return time.Until(end(w.newest().Document)) - Lead(epoch) }
	for sleep(w.ctx, max(untilVote(), time.Second)) == nil {
		if due := end(w.newest().Document); !w.halted.Load() && time.Until(due) <= Lead(epoch) {
			w.publish(time.Now().Add(max(time.Until(due), Lead(epoch)/2)))
		}
	}
}

func (w *world) newest() Signed {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.published[len(w.published)-1]
}

func (w *world) inForce() *consensus.Document { return w.servers[3].tracker.Current() }

func (w *world) publish(start time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var parent *consensus.Document
	if len(w.published) > 0 {
		parent = w.published[len(w.published)-1].Document
	}
	doc := document(parent, start)
	_, doc.Additions = consensus.AboutInboxes(nil, w.lasting, nil)
	signed := w.sign(doc, 3)
	w.published = append(w.published, signed)
	for _, s := range w.servers {
		if !s.withholds.Load() {
			if err := s.tracker.Offer(signed); err != nil {
				w.t.Error(err)
			}
		}
	}
}

// document lists 200 relays, and changes one weight an epoch.
func document(parent *consensus.Document, start time.Time) *consensus.Document {
	doc := &consensus.Document{Epoch: 1, Start: start.Truncate(time.Millisecond).UTC(), Length: epoch}
	if parent != nil {
		doc.Epoch, doc.Parent = parent.Epoch+1, parent.Hash()
	}
	for i := range 200 {
		doc.Relays = append(doc.Relays, consensus.Relay{
			ID: keys.ID{byte(i)}, Addr: netip.MustParseAddrPort("192.0.2.1:1"), CapacityKbit: 1000, MiddleWeight: 1000,
		})
	}
	doc.Relays[ownEntry[0]].Side = consensus.Entry
	doc.Relays[doc.Epoch%200].MiddleWeight = 1100
	doc.TierShares = consensus.TierSharesOf(doc.Relays)
	return doc
}

// sign has only the first few authorities sign, and impostors for the rest of a quorum.
func (w *world) sign(doc *consensus.Document, genuine int) Signed {
	signatures, signers := map[keys.ID][]byte{}, make([]consensus.Authority, 4)
	for i, s := range w.servers {
		identity := s.identity
		if i >= genuine {
			identity = keys.Generate()
		}
		signers[i].ID, signatures[identity.ID()] = identity.ID(), doc.Header().Sign(identity)
	}
	return Signed{testkit.Must(consensus.Assemble(doc.Header(), signers, signatures)), doc}
}

// node is a relay's or a client's tracker.
type node struct {
	*Tracker
	stop    func()
	asleep  atomic.Bool
	skew    atomic.Int64
	dials   atomic.Int64     // to authorities
	fetched atomic.Int64     // bytes
	others  atomic.Int64     // streams to entries that are not its own
	asked   map[keys.ID]bool // those entries; under the world's lock
}

type countedConn struct {
	net.Conn
	total *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.total.Add(int64(n))
	return n, err
}

// follow starts a tracker. With an entry, it is a client's.
func (w *world) follow(stateDir string, skew time.Duration, entry func(net.Conn)) *node {
	n := &node{asked: map[keys.ID]bool{}}
	n.skew.Store(int64(skew))
	connect := func(serve func(net.Conn)) (net.Conn, error) {
		if n.asleep.Load() {
			return nil, errors.New("no network")
		}
		near, far := net.Pipe()
		go serve(far)
		return countedConn{near, &n.fetched}, nil
	}
	cfg := TrackerConfig{
		Authorities: w.authorities, StateDir: stateDir,
		Clock: func() time.Time { return time.Now().Add(time.Duration(n.skew.Load())) },
		Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			n.dials.Add(1)
			return connect(func(conn net.Conn) {
				if s := w.servers[address[len(address)-1]-'0']; !s.silent.Load() {
					select {
					case s.conns <- conn:
					case <-s.done:
					}
				}
			})
		},
	}
	if entry != nil {
		cfg.Entries, cfg.KeptEntries = w.file, func() []keys.ID { return []keys.ID{ownEntry} }
		cfg.Mirror = func(_ context.Context, to *consensus.Relay) (net.Conn, error) {
			if to == nil && n.Overdue() {
				w.t.Error("an overdue client may have drawn its entry")
			}
			if to == nil || to.ID == ownEntry {
				return connect(entry)
			}
			n.others.Add(1)
			w.mu.Lock()
			defer w.mu.Unlock()
			n.asked[to.ID] = true
			if serve := w.entries[to.ID]; serve != nil {
				return connect(serve)
			}
			return connect(silent)
		}
	}
	n.Tracker = testkit.Must(NewTracker(cfg))
	ctx, cancel := context.WithCancel(w.ctx)
	var running sync.WaitGroup
	running.Go(func() { _ = n.Run(ctx) })
	n.stop = func() {
		cancel()
		running.Wait()
	}
	return n
}

func silent(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) }

// name adds entries to the network file.
func (w *world) name(entries ...func(net.Conn)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, serve := range entries {
		id := keys.ID{255, byte(len(w.file))}
		w.entries[id], w.file = serve, append(w.file, consensus.Relay{ID: id, Addr: netip.MustParseAddrPort("192.0.2.1:1")})
	}
}

func (w *world) ready(n *node) *node {
	w.t.Helper()
	if _, err := n.Wait(w.within(time.Minute)); err != nil {
		w.t.Fatal(err)
	}
	synctest.Wait()
	return n
}

func (w *world) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(w.ctx, d)
	w.t.Cleanup(cancel)
	return ctx
}

// inStep checks, every few seconds for a while, that each node has the true consensus in force.
func (w *world) inStep(d time.Duration, nodes ...*node) {
	w.t.Helper()
	for until := time.Now().Add(d); time.Now().Before(until); time.Sleep(7 * time.Second) {
		for i, n := range nodes {
			if got, want := n.Current(), w.inForce(); got.Hash() != want.Hash() || n.Stale() {
				w.t.Fatalf("at %v node %d has epoch %d in force, not %d", time.Now(), i, got.Epoch, want.Epoch)
			}
		}
	}
}

// build does what a client does until a relay takes its build, and returns the epoch that it named.
func (w *world) build(client, relay *node) uint64 {
	w.t.Helper()
	for range 3 {
		named := client.Current().Epoch
		header, ok := relay.Admit(named)
		if ok {
			return named
		}
		if err := client.CatchUp(w.within(time.Minute), header); err != nil {
			w.t.Fatal(err)
		}
	}
	w.t.Fatal("three builds were refused")
	return 0
}
