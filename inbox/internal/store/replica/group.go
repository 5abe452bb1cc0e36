package replica

import (
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/mesh"
	"lanternpost/inbox/internal/store/replica/raftlog"
)

const (
	// unreadBytes is what a peer's frames may hold while the replica is busy. Later ones are lost, and sent again.
	unreadBytes   = 32 << 20
	frameOverhead = 128
	// fullPause is how often a replica that has halted on a full disk tries to start again.
	fullPause = 2 * time.Second
	// lastErasing bounds how long closing waits for deleted data to leave the files.
	lastErasing = time.Minute
)

// Group is this machine's replica of one group. It is safe for concurrent use.
type Group struct {
	host   *Host
	number int
	logger *slog.Logger

	ticks     chan struct{}
	events    *queue[func()]
	jobs      *queue[core.Job]
	unread    [mesh.MaxMachines]atomic.Int64 // by machine
	view      atomic.Pointer[view]
	status    atomic.Pointer[sighting]
	trying    atomic.Bool
	erasedAt  atomic.Pointer[time.Time] // when it last had the group erase, as its leader
	seenUnled atomic.Bool               // at relieveOne's last look
	backlog   backlog
	ear       core.Ear

	turn     chan struct{} // holds a token from the start of a transaction until its fate is known
	lastTerm uint64        // of the last transaction that succeeded; the token guards it

	spent               chan struct{} // closed once it may be erased
	left, stop, stopped chan struct{}
	stopFailure         error

	// The rest belongs to the goroutine of run.
	replica     *core.Replica
	folder      *folder // nil while it cannot be opened again
	working     int     // jobs whose end it has not seen
	triedAt     time.Time
	haltedAt    time.Time
	failure     error       // of the last try to start again
	leaving     bool        // and left is still open
	said        bool        // that it has halted
	given       core.Roster // as it was last opened
	heard, told core.Notice
	outgrown    bool        // it is spent, and no other is to begin until there is room
	weighed     core.Notice // the last, while it was halted
}

// view is a core.View until changed is closed.
type view struct {
	core.View
	since   time.Time
	changed chan struct{}
}

func startGroup(h *Host, number int) (*Group, error) {
	g := &Group{
		host: h, number: number, logger: h.config.Logger.With("shard", number+1),
		events: newQueue[func()](), jobs: newQueue[core.Job](), turn: make(chan struct{}, 1),
		ticks: make(chan struct{}, 1), spent: make(chan struct{}), left: make(chan struct{}), stop: make(chan struct{}), stopped: make(chan struct{}),
	}
	g.view.Store(&view{changed: make(chan struct{})})
	if err := g.open(); isDamage(err) || embedded.IsFull(err) || errors.Is(err, errNoSeat) && !errors.Is(err, errEmptyNoSeat) {
		g.replica, g.said = core.Unopened(max(1, g.given.SeatOf(h.self())), err), true
		g.logger.Error("this replica cannot start", "error", err)
	} else if err != nil {
		return nil, fmt.Errorf("shard %d: %w", number+1, err)
	}
	g.publish()
	go g.run()
	return g, nil
}

// seat returns 0 once the replica has none.
func (g *Group) seat() core.ID { return g.status.Load().Roster.SeatOf(g.host.self()) }

func (g *Group) open() error {
	g.given = g.host.known.Load().roster(g.number)
	if err := g.checkRoom(); err != nil {
		return err
	}
	f, found, err := g.host.openFolder(g.number, g.given, g.logger)
	if err != nil {
		return explain(g.host.config.Dir(g.number), err)
	}
	var seed [32]byte
	crand.Read(seed[:])
	found.Rand, found.World, found.Held = rand.New(rand.NewChaCha8(seed)), world{g, f}, g.host.awaitsRoll()
	found.Ear = &g.ear
	replica, err := core.New(found)
	if err != nil {
		return errors.Join(explain(g.host.config.Dir(g.number), err), f.close())
	}
	if g.host.config.BeginsEmpty && g.given.Version() == 0 {
		replica.Begin()
	}
	g.replica, g.folder, g.said, g.heard = replica, f, false, core.Notice{}
	g.weighed = core.Notice{}
	g.recallDamage()
	g.hearNotice()
	return nil
}

func (g *Group) receive(from int, frame []byte) {
	g.ear.Overhear(core.Machine(from), frame)
	unread, cost := &g.unread[from], int64(frameOverhead+len(frame))
	if unread.Load() >= unreadBytes {
		return
	}
	unread.Add(cost)
	g.events.add(func() {
		unread.Add(-cost)
		g.replica.Receive(core.Machine(from), frame)
	})
}

// run owns the core. All that arrives during one sync shares the next.
func (g *Group) run() {
	defer close(g.stopped)
	var worker sync.WaitGroup
	worker.Go(g.work)
	defer worker.Wait()
	defer close(g.jobs.filled)
	for tickedAt := time.Now(); ; {
		select {
		case <-g.events.filled:
			g.handleEvents()
		case <-g.ticks:
			g.handleEvents() // a heartbeat that waits is not a silence
			g.replica.Missed(max(0, int(time.Since(tickedAt)/core.Tick)-1))
			tickedAt = time.Now()
			lagging := g.host.starvation.isLagging()
			g.replica.NoteBacklog(lagging || g.backlog.exists(tickedAt), lagging || g.host.backlogged.Load())
			g.replica.Tick()
			g.replica.Flush()
			g.tickLog()
			g.tendHalted()
			g.hearNotice()
			g.eraseIfReplaced()
			g.publish()
			g.keepDamage()
			g.tellNotice()
		case <-g.stop:
			g.stopFailure = g.finish()
			return
		}
	}
}

func (g *Group) handleEvents() {
	for _, event := range g.events.take() {
		event()
	}
	if g.replica.Flush(); g.leaving && g.replica.Left() {
		g.leaving = false
		close(g.left)
	}
}

func (g *Group) work() {
	for range g.jobs.filled {
		for _, job := range g.jobs.take() {
			g.do(job)
		}
	}
}

func (g *Group) do(job core.Job) {
	then := job()
	g.events.add(func() {
		g.working--
		then()
	})
}

func (g *Group) tickLog() {
	if f := g.folder; f != nil && f.log.HasUntold() {
		g.replica.AwaitDisk(f.log.Tick)
	} else if f != nil {
		f.log.Tick()
	}
}

// tendHalted starts again after a full disk. After any other failure, what the system says of the disk cannot be trusted.
func (g *Group) tendHalted() {
	cause := g.replica.Halted()
	if cause == nil {
		return
	} else if !g.said {
		g.said, g.triedAt, g.haltedAt = true, time.Now(), time.Now()
		g.logger.Error("this replica has halted", "error", cause)
		g.folder.interrupt()
	}
	if !embedded.IsFull(cause) || g.working > 0 || g.isSpent() || time.Since(g.triedAt) < fullPause {
		return
	}
	_ = g.closeFolder() // opening checks what is there
	if g.failure, g.triedAt = g.open(), time.Now(); g.failure == nil {
		g.logger.Info("this replica has started again")
	}
}

func (g *Group) closeFolder() error {
	f := g.folder
	if g.folder = nil; f == nil {
		return nil
	}
	return f.close()
}

// finish lets the replica do its last erasing, and closes its files.
func (g *Group) finish() error {
	if g.isSpent() && g.folder != nil {
		g.folder.interrupt()
	} else if g.folder != nil {
		defer time.AfterFunc(lastErasing, g.folder.interrupt).Stop()
	}
	g.replica.Stop()
	for g.replica.Flush(); g.working > 0; g.handleEvents() {
		<-g.events.filled
	}
	g.publish()
	if err := g.replica.Unerased(); err != nil && !g.isSpent() {
		return errors.Join(fmt.Errorf("what was deleted may stay in shard %d's files until it runs again: %w", g.number+1, err), g.closeFolder())
	}
	return g.closeFolder()
}

// Leader returns the machine that leads, or -1 if this replica knows of none, and a channel
// that is closed when that may have changed. It names this machine only once that can serve.
func (g *Group) Leader() (machine int, changed <-chan struct{}) {
	v := g.view.Load()
	return v.leader(), v.changed
}

func (v *view) leader() int {
	if v.Leader == 0 {
		return -1
	}
	return int(v.Roster[v.Leader-1].Machine)
}

// rosterShift puts a roster's version above any term.
const rosterShift = 44

// Lead waits until this machine leads. It returns a number that grows with the roster and then the term, and a channel that is closed when it no longer does.
func (g *Group) Lead(ctx context.Context) (term uint64, ended <-chan struct{}, _ error) {
	for {
		v := g.view.Load()
		if v.State != nil {
			return v.Roster.Version()<<rosterShift + v.Term, v.changed, nil
		}
		select {
		case <-v.changed:
		case <-ctx.Done():
			return 0, nil, ctx.Err()
		case <-g.stopped:
			return 0, nil, errStopped
		}
	}
}

// world is a core.World.
type world struct {
	*Group
	opened *folder
}

func (w world) Send(to core.Machine, class core.Class, head []byte, body ...byte) {
	w.host.mesh.Send(int(to), channelOf(w.number, class), head, body...)
}

func (w world) IsSending(to core.Machine, class core.Class) bool {
	return w.host.mesh.IsSending(int(to), channelOf(w.number, class))
}

func (w world) InOrder(job core.Job) {
	w.working++
	w.jobs.add(job)
}

func (w world) Aside(job core.Job) {
	w.working++
	go w.do(job)
}

func (w world) SaveToken(token raftlog.Token, end raftlog.Position) error {
	return w.opened.token.save(func(saved *savedToken) {
		saved.Token, saved.Reached = token, end
		if head := w.opened.log.Head(); token.Process != 0 {
			saved.Store = core.Identity{Bound: head.Commit > 0, Origin: head.Origin, Founders: head.Founders}
		}
	})
}

func (w world) SavePasses(passes [2]core.Passes) error {
	return w.opened.token.save(func(saved *savedToken) { saved.Passes = passes })
}

func (w world) SavePartner(partner core.ID) error {
	return w.opened.token.save(func(saved *savedToken) { saved.Partner = partner })
}

func (w world) SaveDecided(decided, witnessed core.Decision) error {
	return w.opened.token.save(func(saved *savedToken) { saved.Decided, saved.Witnessed = decided, witnessed })
}

func (w world) Show(next core.View) {
	last := w.view.Swap(&view{next, time.Now(), make(chan struct{})})
	close(last.changed)
	if next.State != nil {
		w.logger.Info("this replica leads", "term", next.Term)
	} else if last.State != nil {
		w.logger.Info("this replica no longer leads")
	}
}
