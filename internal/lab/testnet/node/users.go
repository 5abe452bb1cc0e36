package node

import (
	"context"
	"encoding/binary"
	"errors"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory"
	"lanternpost/internal/lab/history"
	"lanternpost/internal/lab/testnet/journal"
	"lanternpost/internal/lab/testnet/layout"
	"lanternpost/internal/lab/testnet/plan"
	"lanternpost/internal/rig"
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

	sweepInterval = 2 * time.Second
)

// users is a client host: many people, each with an entry and a link of their own.
type users struct {
	// Fixed once the streams start.
	*node
	turnover time.Duration
	people   map[string]*person
	disk     *disk
	journal  *journal.Writer
	fail     context.CancelCauseFunc

	mu       sync.Mutex
	ledger   *journal.Client
	lives    []int // by stream: the latest
	circuits []circuit
	done     bool
}

type circuit struct {
	*client.Conn
	built bool
}

type person struct {
	client func() (*lanternpost.Client, error) // made on first use, so that a late joiner starts cold
	route  atomic.Pointer[route]               // of the latest circuit
}

func (n *node) runUsers(ctx context.Context) error {
	p, err := plan.Read(n.Plan)
	if err != nil {
		return err
	}
	streams := p.Traffic(n.Index)
	u := &users{node: n, turnover: time.Duration(p.Turnover), people: map[string]*person{}, ledger: journal.NewClient(streams), lives: make([]int, len(streams))}
	ctx, u.fail = context.WithCancelCause(ctx)
	defer u.fail(nil)
	if u.journal, err = journal.Open(n.Journal, u.apply); err != nil {
		return err
	}
	if u.disk, err = openDisk(n.Disk, n.Durable); err != nil {
		return err
	}
	gateway, err := u.connect(ctx)
	if err != nil {
		return err
	}
	for _, s := range streams {
		if u.people[s.User] == nil {
			u.people[s.User] = &person{client: sync.OnceValues(func() (*lanternpost.Client, error) { return gateway.NewUser(s.User) })}
		}
	}
	if err := gateway.WaitDirectory(ctx); err != nil {
		return err
	}
	if n.Watched {
		n.users.Store(u)
	}
	go u.sweep(ctx)
	u.start(ctx, streams, time.Duration(p.WarmUp))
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
	cfg.Logger, cfg.Dial = u.logger, u.dial
	*rig.Of(&cfg) = rig.Hooks{
		Listen: layout.Listen(netip.AddrPortFrom(u.Addr.Addr(), 0)), WrapSocket: u.link.WrapSocket, NoTunnel: true,
		OnTracker: func(t *directory.Tracker) { go u.follow(ctx, t) },
		OnCircuit: func(user string, c *client.Conn) { go u.watch(ctx, u.people[user], c, time.Now()) },
	}
	return lanternpost.New(cfg)
}

// start opens the warm streams in turns, and leaves the cold ones waiting for their time.
func (u *users) start(ctx context.Context, streams []plan.Stream, warmUp time.Duration) {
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
	pace := time.NewTicker(max(gap, time.Microsecond))
	defer pace.Stop()
	for i, schedule := range streams {
		s := &sender{users: u, index: i, schedule: schedule, person: u.people[schedule.User]}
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
		go func() { u.fail(s.run(ctx, opened)) }()
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.announceIfDone()
}

// reportWarming says when the warm streams are open, and until then how it goes.
func (u *users) reportWarming(ctx context.Context, unopened *atomic.Int64) {
	const step, stepsPerReport = 100 * time.Millisecond, 50
	for i := 1; unopened.Load() > 0 && sleep(ctx, step); i++ {
		if i%stepsPerReport == 0 {
			u.notify(Notice{Unopened: int(unopened.Load())})
			u.mu.Lock()
			u.logger.Info("opening streams", "left", unopened.Load(), "built", u.ledger.Circuits.Built, "closed", u.ledger.Circuits.Closed)
			u.mu.Unlock()
		}
	}
	u.notify(Notice{Ready: true})
}

func (u *users) apply(e journal.Event) {
	u.ledger.Apply(e)
	if _, stream, life := e.Stream.Parts(); e.Kind == journal.Resumed && stream < len(u.lives) {
		u.lives[stream] = max(u.lives[stream], life)
	}
}

// note writes an event to the journal.
func (u *users) note(e journal.Event) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if err := u.journal.Append(e); err != nil {
		u.fail(err)
	}
	u.apply(e)
	u.announceIfDone()
}

func (u *users) announceIfDone() {
	if u.ledger.Unanswered == 0 && !u.done {
		u.done = true
		u.notify(Notice{Done: true})
	}
}

// follow notes each consensus that the host uses.
func (u *users) follow(ctx context.Context, t *directory.Tracker) {
	for ctx.Err() == nil {
		changed := t.Changed()
		if doc := t.Current(); doc != nil {
			hash := doc.Hash()
			u.note(journal.Event{Kind: journal.Held, Stream: history.StreamID(doc.Epoch), At: doc.Start.UnixNano(), Value: binary.BigEndian.Uint64(hash[:])})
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
		p.route.Store(new(u.atlas.route(u.Index, c.Path())))
		u.note(journal.Event{Kind: journal.Built, Stream: history.StreamID(c.Epoch()), At: dialled.UnixNano()})
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.circuits = append(u.circuits, circuit{c, built})
}

func (u *users) sweep(ctx context.Context) {
	for sleep(ctx, sweepInterval) {
		var ended []journal.Event
		u.mu.Lock()
		u.circuits = slices.DeleteFunc(u.circuits, func(c circuit) bool {
			err := c.Err()
			if err != nil {
				code, _ := errors.AsType[reason.Code](err)
				e := journal.Event{Kind: journal.NotBuilt, At: time.Now().UnixNano(), Value: uint64(code)}
				if c.built {
					e.Kind = journal.Closed
				}
				ended = append(ended, e)
			}
			return err != nil
		})
		u.mu.Unlock()
		for _, e := range ended {
			u.note(e)
		}
	}
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
