// Package replica gives a kv.DB that outlives any one machine. Each group is three replicas of one embedded
// store, on any three of a fixed list of machines, and only its leader serves. A Host runs all that one machine holds.
//
// The decisions are in package core, the log in raftlog, and the links in mesh.
package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/mesh"
	"lanternpost/internal/base/keys"
)

// MaxGroups is the most groups on a list of machines.
const MaxGroups = 1024

// FreeChannels is the first number of a channel that no group uses.
const FreeChannels = 0x8000

// MaxLogMemory is what a replica keeps for an absent peer under core.DefaultLimits.
const MaxLogMemory = 96 << 20

const handOverTime = 2 * time.Second

// Machine is one of the list. Its address and key may change, as when it is replaced, but not its place.
type Machine = mesh.Machine

// Placement says where a group is.
type Placement struct {
	// Machines are places in the list, and the same in the same order everywhere. The first leads whenever all three are well.
	Machines [3]int
	// Dir is the replica's folder, if this machine has one. It is empty for a new group, or for one that the peers are to fill.
	Dir string
}

// Place spreads groups over at least three machines. Each leads as many as any other, or one fewer, and
// its groups go to different machines when it stops.
func Place(machines, groups int) [][3]int {
	places := make([][3]int, groups)
	for i := range places {
		first, turn := i%machines, i/machines
		if last := groups % machines; turn == groups/machines { // too few for all, so they keep their distance
			first = first * machines / last
		}
		places[i] = [3]int{first, (first + 1 + turn%2) % machines, (first + 2 - turn%2) % machines}
	}
	return places
}

// Config is one machine's.
type Config struct {
	Machines []Machine
	Groups   []Placement
	Self     int // this machine's place in the list
	Identity *keys.Identity
	Listener net.Listener // for the other machines; the host closes it
	Claimed  bool         // as in mesh.Config
	Place    string       // where sources reach this machine, for Host.Accounts
	Files    vfs.FS       // vfs.Default for the real disk
	Memory   int64        // for each state, as in embedded.Open
	Reserve  int64        // a leader whose disk nears it hands over to one with room
	Logger   *slog.Logger
	// LogMemory is for each replica's log, and its notes of what a peer has missed. Zero is MaxLogMemory.
	LogMemory int64
	// TokenDir lets a process that restarts carry on while a peer is down, unless its machine has rebooted. It must
	// be on a tmpfs, and the same at every start. Without one, every start waits for both peers.
	TokenDir string
	// BeginsEmpty is a standing Host.BeginEmpty, for tests.
	BeginsEmpty bool
	Restore     *Restore // or nil
	// Name gives the number by which a store's row at NameKey tells it from every other, or 0. It may be nil.
	Name    func(row []byte) uint64
	NameKey []byte
	// These three are as in mesh.Config.
	Settings   mesh.Settings
	OnSettings func(machine int, settings mesh.Settings)
	SharedKey  func() (*keys.Identity, error)
	// Receive, if set, is given what other machines Send, to keep. It must not block.
	Receive func(from int, channel mesh.Channel, frame []byte)

	limits core.Limits // smaller in tests
}

// Host is safe for concurrent use.
type Host struct {
	config Config
	mesh   *mesh.Mesh
	groups []*Group // nil for those that are elsewhere
	close  func() error
	linked context.Context

	handedOver sync.Once
	keptRoll   atomic.Pointer[[]uint64]
	rollFailed sync.Once
	splitAt    atomic.Pointer[time.Time]
	surveys    sync.Map // a channel for the answer, by the question's number
}

// Start opens this machine's replicas, and returns without waiting for any peer. A damaged one stays halted, unless all are.
func Start(c Config) (*Host, error) {
	if c.limits == (core.Limits{}) {
		c.limits = c.sharedLimits()
	}
	h := &Host{config: c, groups: make([]*Group, len(c.Groups))}
	terms, err := c.terms()
	if err == nil {
		warnings := rate.Sometimes{Interval: time.Minute}
		h.mesh, err = mesh.New(mesh.Config{
			Machines: c.Machines, Self: c.Self, Identity: c.Identity, Listener: c.Listener, Claimed: c.Claimed, SharedKey: c.SharedKey,
			Terms: terms, Settings: c.Settings, OnSettings: c.OnSettings, Needs: func(int) bool { return true }, Receive: h.receive,
			OnWrongKey: func() {
				warnings.Do(func() { c.Logger.Warn("a machine on the peers' port has another peers.key", "remedy", shareKey) })
			},
		})
	}
	for i := 0; i < len(c.Groups) && err == nil; i++ {
		if slices.Contains(c.Groups[i].Machines[:], c.Self) {
			h.groups[i], err = startGroup(h, i)
		}
	}
	if err == nil {
		err = h.checkAnyOpened()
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
	var watching sync.WaitGroup
	if h.awaitsRoll() {
		watching.Go(func() { h.callRoll(ctx) })
	}
	h.close = sync.OnceValue(func() error {
		cancel()
		watching.Wait()
		return errors.Join(<-meshEnded, h.stopGroups())
	})
	return h, nil
}

// checkAnyOpened returns the damage of a machine that has no sound replica.
func (h *Host) checkAnyOpened() (damage error) {
	for _, g := range h.running() {
		failure := g.status.Load().Failure
		if failure == nil {
			return nil
		}
		damage = errors.Join(damage, fmt.Errorf("shard %d: %w", g.number+1, failure))
	}
	return damage
}

// tick wakes all groups at once, so that their heartbeats share packets.
func (h *Host) tick(ctx context.Context) {
	ticks, groups := time.NewTicker(core.Tick), h.running()
	defer ticks.Stop()
	for {
		select {
		case <-ticks.C:
		case <-ctx.Done():
			return
		}
		for _, g := range groups {
			select {
			case g.ticks <- struct{}{}:
			default:
			}
		}
	}
}

// sharedLimits shortens the logs of a machine that has many, or little memory, since they are in memory too.
func (c Config) sharedLimits() core.Limits {
	const whole, mostParts = 4, 4
	held := len(slices.DeleteFunc(slices.Clone(c.Groups), func(p Placement) bool { return !slices.Contains(p.Machines[:], c.Self) }))
	limits, parts := core.DefaultLimits, min(max(1, held/whole), mostParts)
	limits.Cut, limits.Keep = limits.Cut/parts, limits.Keep/parts
	if c.LogMemory > 0 && c.LogMemory < MaxLogMemory {
		share := func(limit int) int { return int(int64(limit) * c.LogMemory / MaxLogMemory) }
		limits.Cut, limits.Keep = min(limits.Cut, share(core.DefaultLimits.Cut)), min(limits.Keep, share(core.DefaultLimits.Keep))
		limits.Changes = share(limits.Changes)
	}
	return limits
}

// terms checks the placements, and returns a digest of what all machines must agree on.
func (c Config) terms() (digest [32]byte, _ error) {
	if len(c.Groups) > MaxGroups {
		return digest, fmt.Errorf("there are %d groups, and the most is %d", len(c.Groups), MaxGroups)
	}
	text := fmt.Append(nil, len(c.Machines))
	for i, group := range c.Groups {
		places := slices.Compact(slices.Sorted(slices.Values(group.Machines[:])))
		if len(places) != 3 || places[0] < 0 || places[2] >= len(c.Machines) {
			return digest, fmt.Errorf("group %d must be on three different machines of the list", i)
		} else if group.Dir == "" && slices.Contains(places, c.Self) {
			return digest, fmt.Errorf("group %d has no folder", i)
		}
		text = fmt.Append(text, group.Machines)
	}
	return sha256.Sum256(text), nil
}

func channelOf(group int, class core.Class) mesh.Channel {
	return mesh.Channel{Number: uint16(group*core.Classes + int(class)), Bulk: class == core.Bulk}
}

// receive skips a channel that it does not know.
func (h *Host) receive(from int, channel mesh.Channel, frame []byte) {
	if g := h.Group(int(channel.Number) / core.Classes); g != nil && g.idOf(from) != 0 {
		g.receive(g.idOf(from), frame)
	} else if channel == surveyChannel {
		h.receiveSurvey(from, frame)
	} else if channel.Number >= FreeChannels && h.config.Receive != nil {
		h.config.Receive(from, channel, frame)
	}
}

// Send is as in mesh.Mesh, for channels from FreeChannels on.
func (h *Host) Send(to int, channel mesh.Channel, frame []byte) { h.mesh.Send(to, channel, frame) }

// Linked returns a context that ends, with the cause, if this machine finds that its place is another process's.
func (h *Host) Linked() context.Context { return h.linked }

// Reaches reports whether this machine has a link to another.
func (h *Host) Reaches(machine int) bool { return h.mesh.Trouble(machine) == nil }

// Self returns this machine's place in the list.
func (h *Host) Self() int { return h.config.Self }

// Machines returns the list, which must not be changed.
func (h *Host) Machines() []Machine { return h.config.Machines }

// Address returns that of a machine in the list.
func (h *Host) Address(machine int) string { return h.config.Machines[machine].Address }

// Group returns this machine's replica of a group, or nil if it has none.
func (h *Host) Group(number int) *Group {
	if number < 0 || number >= len(h.groups) {
		return nil
	}
	return h.groups[number]
}

// HandOver gives up every group that this machine leads, for good, and returns once others lead them or after
// two seconds. Its replicas go on following. A call that the hand-over refuses has written nothing.
func (h *Host) HandOver() { h.handedOver.Do(h.handOver) }

func (h *Host) handOver() {
	patience, cancel := context.WithTimeout(context.Background(), handOverTime)
	defer cancel()
	for _, g := range h.running() {
		g.events.add(func() {
			g.leaving = true
			g.replica.Leave()
		})
	}
	for _, g := range h.running() {
		select {
		case <-g.left:
		case <-patience.Done():
		}
	}
}

// Close hands over, and stops every replica once it has erased what was deleted or has tried for a minute.
func (h *Host) Close() error {
	h.HandOver()
	return h.close()
}

func (h *Host) running() []*Group {
	return slices.DeleteFunc(slices.Clone(h.groups), func(g *Group) bool { return g == nil })
}

func (h *Host) stopGroups() (err error) {
	running := h.running()
	for _, g := range running {
		close(g.stop)
	}
	for _, g := range running {
		<-g.stopped
		err = errors.Join(err, g.stopFailure)
	}
	return err
}
