// Package replica gives a kv.DB that outlives any one machine. Each group is three replicas of one embedded
// store, on any three machines of a map, and only its leader serves. A Host runs all that one machine holds.
//
// The decisions are in package core, the log in raftlog, and the links in mesh.
package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/mesh"
	"lanternpost/internal/base/keys"
)

// MaxGroups is the most groups on a map.
const MaxGroups = 1024

// FreeChannels is the first number of a channel that no group uses.
const FreeChannels = 0x8000

// MaxLogMemory is what a replica keeps for an absent peer under core.DefaultLimits.
const MaxLogMemory = 96 << 20

const (
	handOverTime = 2 * time.Second
	openedAtOnce = 8
)

// Config is one machine's.
type Config struct {
	Chart Chart // the latest that it has kept, or else the first
	// KeepChart makes a later one outlast a power cut. OnChart, if set, hears of each before it is used, and must not block.
	KeepChart func(Chart) error
	OnChart   func(Chart)
	// Dir returns the folder of a group's replica. That is empty for a new group, or for one that the peers are to fill.
	Dir func(group int) string
	// Rosters is the path of the file that keeps the groups' latest rosters.
	Rosters   string
	Self      int      // this machine's number
	Contacts  []string // as in mesh.Config
	Published string   // likewise
	Rebooted  bool     // likewise
	Replaced  []Chart  // the last charts of stores that have been in this one's place
	Identity  *keys.Identity
	Listener  net.Listener // for the other machines; the host closes it
	// Deafness, if set, returns why the Listener does not listen at this machine's address.
	Deafness func() error
	Claimed  bool             // as in mesh.Config
	Place    string           // where sources reach this machine, for Host.Accounts
	Files    vfs.FS           // vfs.Default for the real disk
	Memory   int64            // for all the states, as in embedded.Open
	Tables   *embedded.Tables // or nil
	Reserve  int64            // a leader whose disk nears it hands over to one with room
	Logger   *slog.Logger
	// LogMemory is for all the replicas' logs, and their notes of what peers have missed. Zero is MaxLogMemory for each.
	LogMemory int64
	// HealAfter is how long a seat may make no progress.
	HealAfter time.Duration
	// TokenDir lets a process that restarts carry on while a peer is down, unless its machine has rebooted. It must
	// be on a tmpfs, and the same at every start. Without one, every start waits for both peers.
	TokenDir string
	// BeginsEmpty is a standing Host.BeginEmpty, for tests.
	BeginsEmpty bool
	Restore     *Restore // or nil
	// Name gives the number by which a store's row at NameKey tells it from every other, or 0. It may be nil.
	Name    func(row []byte) uint64
	NameKey []byte
	// These two are as in mesh.Config.
	Settings  mesh.Settings
	SharedKey func() (*keys.Identity, error)
	Counts    Counts // or nil
	// Receive, if set, is given what other machines Send, to keep. It must not block.
	Receive func(from int, channel mesh.Channel, frame []byte)

	limits core.Limits // smaller in tests
}

// Host is safe for concurrent use.
type Host struct {
	config    Config
	mesh      *mesh.Mesh
	seats     []seat // by group
	close     func() error
	linked    context.Context
	startedAt time.Time
	heardLast atomic.Bool // see gossip.Last

	learning sync.Mutex               // held to replace known
	offers   [mesh.MaxMachines]*Chart // each machine's last, while this one cannot judge it; learning guards them
	known    atomic.Pointer[knowledge]
	saving   sync.Mutex
	saved    *knowledge
	places   [mesh.MaxMachines]atomic.Pointer[string]
	disk     atomic.Pointer[measurement]
	prober   prober
	progress progress

	backlogged atomic.Bool // one of its groups is
	starvation starvation
	leaving    atomic.Bool
	handedOver sync.Once
	keptRoll   atomic.Pointer[[]uint64]
	rollFailed sync.Once
	splitAt    atomic.Pointer[time.Time]
	surveys    sync.Map // a channel for the answer, by the question's number
}

// Start opens this machine's replicas, and returns without waiting for any peer. One that is damaged or lacks room stays halted, unless all are damaged.
func Start(c Config) (*Host, error) {
	known, err := c.recall()
	if err != nil {
		return nil, errors.Join(err, c.Listener.Close())
	}
	h := &Host{config: c, startedAt: time.Now(), seats: make([]seat, len(known.First)), saved: known}
	h.known.Store(known)
	h.prober.wanted = make(chan struct{}, 1)
	for group := range h.seats {
		h.seats[group].berth.wanted = make(chan struct{}, 1)
	}
	h.places[c.Self].Store(&c.Place)
	if err = h.makeMesh(); err == nil {
		h.announce(known.Chart)
		err = h.occupyAll()
	}
	if err != nil {
		return nil, errors.Join(err, h.stopGroups(), c.Listener.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	meshEnded := make(chan error, 1)
	linked, unlink := context.WithCancelCause(context.Background())
	h.linked = linked
	go func() {
		err := h.mesh.Run(ctx)
		if errors.Is(err, mesh.ErrTaken) {
			c.Logger.Error("this machine takes no part", "error", err, "remedy", ownPeer)
			unlink(fmt.Errorf("%w, %s; %s", err, h.Address(c.Self), ownPeer))
			err = nil
		}
		meshEnded <- err
	}()
	go h.tick(ctx)
	go h.measureDisk(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { h.spread(ctx) })
	watching.Go(func() { h.keepSaved(ctx) })
	watching.Go(func() { h.probeDisk(ctx) })
	watching.Go(func() { h.makeRoom(ctx) })
	watching.Go(func() {
		if err := h.awaitRemoval(ctx); err != nil {
			unlink(err)
		}
	})
	for group := range h.seats {
		watching.Go(func() { h.tendSeat(ctx, group) })
	}
	if c.Restore != nil {
		watching.Go(func() { h.beginRestore(ctx) })
	}
	h.close = sync.OnceValue(func() error {
		cancel()
		watching.Wait()
		return errors.Join(<-meshEnded, h.stopGroups(), h.save())
	})
	return h, nil
}

func (h *Host) makeMesh() (err error) {
	c, warnings := h.config, rate.Sometimes{Interval: time.Minute}
	h.mesh, err = mesh.New(mesh.Config{
		Self: c.Self, Identity: c.Identity, Listener: c.Listener, Contacts: c.Contacts, Published: c.Published, Claimed: c.Claimed, SharedKey: c.SharedKey,
		Terms: c.Chart.terms(), Introduce: h.introduce, Meet: h.hear, OnPublished: h.hearPublished, Settings: c.Settings, OnSettings: h.takeSettings, Receive: h.receive,
		Rebooted: c.Rebooted, Removed: func() []mesh.Notice { return h.removalNotices(time.Now()) },
		OnLink: func(machine int) { h.mesh.Send(machine, gossipChannel, h.introduce()) }, // it may have learned more since
		OnWrongKey: func() {
			warnings.Do(func() { c.Logger.Warn("a machine on the peers' port has another peers.key", "remedy", shareKey) })
		},
	})
	return err
}

func (h *Host) occupyAll() error {
	var opening errgroup.Group
	opening.SetLimit(openedAtOnce)
	for group := range h.seats {
		opening.Go(func() error { return h.occupy(group) })
	}
	if err := opening.Wait(); err != nil {
		return err
	}
	return h.checkAnyOpened()
}

// checkAnyOpened returns the damage of a machine that has no sound replica.
func (h *Host) checkAnyOpened() (damage error) {
	for _, g := range h.running() {
		failure := g.status.Load().Failure
		if failure == nil || embedded.IsFull(failure) {
			return nil
		}
		damage = errors.Join(damage, fmt.Errorf("shard %d: %w", g.number+1, failure))
	}
	return damage
}

// tick wakes all groups at once, and with other machines' groups, so that their heartbeats share packets and wake-ups.
func (h *Host) tick(ctx context.Context) {
	ticks := time.NewTicker(pause.ToBeat(core.Tick))
	defer ticks.Stop()
	for first := true; ; first = false {
		select {
		case <-ticks.C:
		case <-ctx.Done():
			return
		}
		if first {
			ticks.Reset(core.Tick)
		}
		groups := h.opened()
		h.noteBacklogs(groups)
		h.noteProgress(groups, time.Now())
		h.starvation.note(laggingIn(groups), time.Now())
		for _, g := range groups {
			select {
			case g.ticks <- struct{}{}:
			default:
			}
		}
	}
}

func channelOf(group int, class core.Class) mesh.Channel {
	return mesh.Channel{Number: uint16(group*core.Classes + int(class)), Bulk: class == core.Bulk}
}

// receive skips a channel that it does not know.
func (h *Host) receive(from int, channel mesh.Channel, frame []byte) {
	if group := int(channel.Number) / core.Classes; group < len(h.seats) {
		if word := core.Word(frame, h.known.Load().roster(group), time.Since(h.startedAt)); word != nil {
			h.mesh.Send(from, channel, word)
		} else if g := h.Group(group); g != nil {
			g.receive(from, frame)
		}
	} else if channel == gossipChannel {
		h.hear(frame)
	} else if channel == surveyChannel {
		h.receiveSurvey(from, frame)
	} else if channel.Number >= FreeChannels && h.config.Receive != nil {
		h.config.Receive(from, channel, frame)
	}
}

// Send is as in mesh.Mesh, for channels from FreeChannels on.
func (h *Host) Send(to int, channel mesh.Channel, frame []byte) { h.mesh.Send(to, channel, frame) }

// Linked returns a context that ends, with the cause, if this machine finds that its number is another process's, or that it has been removed.
func (h *Host) Linked() context.Context { return h.linked }

// Reaches reports whether this machine has a link to another.
func (h *Host) Reaches(machine int) bool {
	return 0 <= machine && machine < mesh.MaxMachines && h.mesh.Trouble(machine) == nil
}

// Self returns this machine's number.
func (h *Host) Self() int { return h.config.Self }

func (h *Host) self() core.Machine { return core.Machine(h.config.Self) }

// Address returns that of a machine.
func (h *Host) Address(machine int) string {
	if all := h.Map().Machines; machine < len(all) {
		return all[machine].Address
	}
	return fmt.Sprint("machine ", machine+1) // a roster has come before the map
}

// Group returns this machine's replica of a group, or nil if it has none.
func (h *Host) Group(number int) *Group {
	if number < 0 || number >= len(h.seats) {
		return nil
	}
	return h.seats[number].group.Load()
}

// HandOver gives up every group that this machine leads, for good, and returns once others lead them or after
// two seconds. Its replicas go on following. A call that the hand-over refuses has written nothing.
func (h *Host) HandOver() { h.handedOver.Do(h.handOver) }

func (h *Host) handOver() {
	patience, cancel := context.WithTimeout(context.Background(), handOverTime)
	defer cancel()
	h.leaving.Store(true)
	running := h.running()
	for _, g := range running {
		g.events.add(func() {
			g.leaving = true
			g.replica.Leave()
		})
	}
	for _, g := range running {
		select {
		case <-g.left:
		case <-g.stopped:
		case <-patience.Done():
		}
	}
}

// Close hands over, and stops every replica once it has erased what was deleted or has tried for a minute.
func (h *Host) Close() error {
	h.HandOver()
	return h.close()
}

func (h *Host) opened() (groups []*Group) {
	for i := range h.seats {
		if g := h.seats[i].group.Load(); g != nil {
			groups = append(groups, g)
		}
	}
	return groups
}

// running leaves out the replicas that have lost their seats.
func (h *Host) running() []*Group { return slices.DeleteFunc(h.opened(), (*Group).isFormer) }

// Held returns how many replicas this machine has.
func (h *Host) Held() (count int) {
	for i := range h.seats {
		if h.seats[i].group.Load() != nil {
			count++
		}
	}
	return count
}

func (h *Host) stopGroups() (err error) {
	opened := h.opened()
	for _, g := range opened {
		if !g.isStopped() {
			close(g.stop)
		}
	}
	for _, g := range opened {
		<-g.stopped
		err = errors.Join(err, g.stopFailure)
	}
	return err
}
