package node

import (
	"context"
	"errors"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost"
	"lanternpost/internal/base/hugepages"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/base/threads"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory"
	"lanternpost/internal/rig"
	"lanternpost/lab/history"
	"lanternpost/lab/journal"
	"lanternpost/lab/testnet/layout"
	"lanternpost/lab/testnet/plan"
	"lanternpost/lab/traffic"
	"lanternpost/lab/traffic/messages"
)

const (
	// People have a processor each, and a host has one for all of them. So its warm
	// streams open only maxOpening at a time, none holding its turn past openingTurn.
	// Before time zero they also spread over openingTime, as far as openingGap allows,
	// or else over the plan's warm-up.
	openingTime = 8 * time.Second
	openingGap  = 100 * time.Millisecond
	maxOpening  = 100
	openingTurn = 10 * time.Second
	lastOpening = 3 * time.Second // is left for the last streams, where time zero is near

	sweepInterval = 2 * time.Second
)

// users is a client host: many people, each with an entry and a link of their own.
type users struct {
	// Fixed once the streams start.
	*node
	senders *messages.Host
	people  map[string]*person
	crowded bool // a real user's client never naps, but a crowd's must, for its machine to keep up

	mu       sync.Mutex
	circuits []circuit
}

type circuit struct {
	*client.Conn
	built bool
}

type person struct {
	client func() (*lanternpost.Client, error) // made on first use, so that a late joiner starts cold
	// routes holds that of the latest circuit to each of the person's destinations. Its keys are fixed.
	routes map[int]*atomic.Pointer[route]
}

func (n *node) runUsers(ctx context.Context) error {
	p, err := plan.Read(n.Plan)
	if err != nil {
		return err
	}
	log, err := journal.Mend(n.Journal)
	if err != nil {
		return err
	}
	streams, u := p.Traffic(n.Index), &users{node: n, people: map[string]*person{}}
	const crowdStreams = 400
	u.crowded = len(streams) > crowdStreams
	if u.crowded { // as a gateway does
		hugepages.Use(hugepages.NoLimit)
	}
	threads.Allow(runtime.GOMAXPROCS(0))
	cfg := messages.Config{
		Index: n.Index, Streams: streams, Journal: log, Turnover: time.Duration(p.Turnover), Zero: n.zero, Route: u.route, Logger: n.logger,
		Client: func(user string) (*lanternpost.Client, error) { return u.people[user].client() },
		Inbox:  func(host int) (string, string) { return "", n.atlas.Inboxes[host] },
		Done:   func() { n.notify(Notice{Done: true}) },
	}
	if n.Durable {
		cfg.Disk = n.Disk
	}
	if u.senders, err = messages.Open(cfg); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	gateway, err := u.connect(ctx)
	if err != nil {
		return err
	}
	for _, s := range streams {
		if u.people[s.User] == nil {
			u.people[s.User] = &person{
				client: sync.OnceValues(func() (*lanternpost.Client, error) { return gateway.NewUser(s.User) }),
				routes: map[int]*atomic.Pointer[route]{},
			}
		}
		u.people[s.User].routes[s.Destination] = new(atomic.Pointer[route])
	}
	if err := gateway.WaitDirectory(ctx); err != nil {
		return err
	}
	if n.Watched {
		n.users.Store(u)
	}
	go u.sweep(ctx)
	u.start(ctx, streams, time.Duration(p.WarmUp), fail)
	<-ctx.Done()
	return context.Cause(ctx)
}

func (u *users) connect(ctx context.Context) (*lanternpost.Client, error) {
	cfg, err := lanternpost.LoadConfig(filepath.Join(u.Disk, layout.NetworkFile))
	if err != nil {
		return nil, err
	}
	if u.Durable {
		cfg.StateDir = filepath.Join(u.Disk, "state")
	}
	cfg.Logger, cfg.Dial, cfg.MemoryOnly = u.logger, u.dial, !u.Durable
	*rig.Of(&cfg) = rig.Hooks{
		Listen: layout.Listen(netip.AddrPortFrom(u.Addr.Addr(), 0)), WrapSocket: u.link.WrapSocket, NoTunnel: true, Dedicated: u.crowded,
		OnTracker: func(t *directory.Tracker) { go u.follow(ctx, t) },
		OnCircuit: func(user string, c *client.Conn) { go u.watch(ctx, u.people[user], c, time.Now()) },
	}
	return lanternpost.New(cfg)
}

// start opens the warm streams in turns, and leaves the cold ones waiting for their time.
func (u *users) start(ctx context.Context, streams []messages.Stream, warmUp time.Duration, fail func(error)) {
	var unopened atomic.Int64
	for _, schedule := range streams {
		if !schedule.Cold() {
			unopened.Add(1)
		}
	}
	go u.reportWarming(ctx, &unopened)
	turns, gap := make(chan struct{}, maxOpening), min(openingTime/time.Duration(len(streams)+1), openingGap)
	if !u.Zero.IsZero() {
		gap = 0
	} else if warmUp > 0 {
		gap = warmUp / time.Duration(unopened.Load()+1)
	}
	if !u.OpenBy.IsZero() {
		gap = min(gap, (time.Until(u.OpenBy)-lastOpening)/time.Duration(unopened.Load()+1))
	}
	pace := time.NewTicker(max(gap, time.Microsecond))
	defer pace.Stop()
	for i, schedule := range streams {
		opened := func() {}
		if !schedule.Cold() {
			<-pace.C
			turns <- struct{}{}
			yield := sync.OnceFunc(func() { <-turns })
			time.AfterFunc(openingTurn, yield)
			opened = func() {
				unopened.Add(-1)
				yield()
			}
		}
		go func() { fail(u.senders.Play(ctx, i, opened)) }()
	}
}

// reportWarming says when the warm streams are open, and until then how it goes.
func (u *users) reportWarming(ctx context.Context, unopened *atomic.Int64) {
	const step, stepsPerReport = 100 * time.Millisecond, 50
	for i := 1; unopened.Load() > 0 && traffic.Sleep(ctx, step); i++ {
		if i%stepsPerReport == 0 {
			u.notify(Notice{Unopened: int(unopened.Load())})
			u.senders.Inspect(func(l *messages.Ledger) {
				u.logger.Info("opening streams", "left", unopened.Load(), "built", l.Circuits.Built, "closed", l.Circuits.Closed)
			})
		}
	}
	u.notify(Notice{Ready: true})
}

// noHost stands for an entry or an exit that is not known yet.
const noHost = 1<<16 - 1

// route describes the latest circuit from a stream's user to its destination.
func (u *users) route(s messages.Stream) (ends [2]uint16, floor time.Duration) {
	r := u.people[s.User].routes[s.Destination].Load()
	if r == nil {
		return [2]uint16{noHost, noHost}, 0
	}
	return [2]uint16{r.entry, r.exit}, 2 * (r.toExit + u.atlas.delay(int(r.exit), s.Destination))
}

// follow notes each consensus that the host uses.
func (u *users) follow(ctx context.Context, t *directory.Tracker) {
	for ctx.Err() == nil {
		changed := t.Changed()
		if doc := t.Current(); doc != nil {
			u.senders.Note(journal.Event{Kind: journal.InEpoch, Number: doc.Epoch, Began: doc.Start, Digest: history.Fingerprint(doc)})
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// watch notes a circuit's path and epoch once it stands, and leaves its end to sweep.
func (u *users) watch(ctx context.Context, p *person, c *client.Conn, dialled time.Time) {
	built := c.Established(ctx) == nil
	if built && p != nil {
		p.routes[u.atlas.destination(c)].Store(new(u.atlas.route(u.Index, c.Path())))
		u.senders.Note(journal.Event{Kind: journal.Built, Number: c.Epoch(), Began: dialled})
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.circuits = append(u.circuits, circuit{c, built})
}

func (u *users) sweep(ctx context.Context) {
	for traffic.Sleep(ctx, sweepInterval) {
		var ended []journal.Event
		u.mu.Lock()
		u.circuits = slices.DeleteFunc(u.circuits, func(c circuit) bool {
			err := c.Err()
			if err != nil {
				code, _ := errors.AsType[reason.Code](err)
				e := journal.Event{Kind: journal.NotBuilt, Text: code.Error()}
				if c.built {
					r := u.atlas.route(u.Index, c.Path())
					if c.Fate() == client.Replaced {
						e.Text = journal.GivenUp
					}
					e.Kind, e.Ends, e.Number = journal.Closed, [2]uint16{r.entry, r.exit}, uint64(u.atlas.destination(c.Conn))
					e.Span = c.Silence()
				}
				ended = append(ended, e)
			}
			return err != nil
		})
		u.mu.Unlock()
		for _, e := range ended {
			u.senders.Note(e)
		}
	}
}
