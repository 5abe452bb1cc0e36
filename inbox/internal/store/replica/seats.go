package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// A machine starts an empty replica for each seat that a roster gives it, and erases one that says that it may be.

const (
	// erasedName is that of a replica's folder while it is being erased.
	erasedName = "retired"
	// farewellTime is how long a removed machine waits to hear that it may erase its replicas.
	farewellTime = 10 * time.Second
)

// ErrRemoved ends Host.Linked.
var ErrRemoved = errors.New("this machine has been removed from the inbox, and takes no further part")

// A folder's replica may have no seat. That loses nothing only if it is empty.
var (
	errNoSeat      = errors.New("no roster gives it to this machine")
	errEmptyNoSeat = fmt.Errorf("it is empty, and %w", errNoSeat)
)

// seat is this machine's part in one group, which may be none.
type seat struct {
	group   atomic.Pointer[Group]
	trouble atomic.Pointer[error] // why its folder can be neither opened nor erased
	changed broadcast             // of group
	berth   berth
}

func (h *Host) isSeated(group int) bool { return h.known.Load().roster(group).SeatOf(h.self()) != 0 }

// occupy opens the replica that is in a group's folder, or else begins one if this machine has a seat.
func (h *Host) occupy(group int) error {
	c, s := h.config, &h.seats[group]
	if err := c.Files.RemoveAll(c.Files.PathJoin(c.Dir(group), erasedName)); err != nil {
		return err
	} else if _, err := c.Files.Stat(c.Files.PathJoin(c.Dir(group), embedded.ReplicaFolder)); (errors.Is(err, fs.ErrNotExist) || s.berth.opened.Load() != nil) && !h.isSeated(group) {
		return nil
	}
	g, err := startGroup(h, group)
	if errors.Is(err, errEmptyNoSeat) {
		return h.erase(group)
	} else if err == nil {
		s.group.Store(g)
		s.changed.wake()
	}
	return err
}

// tendSeat follows a group's rosters until ctx ends.
func (h *Host) tendSeat(ctx context.Context, group int) {
	defer h.giveUpBerth(group)
	for s := &h.seats[group]; ; {
		changed, spent, again := h.Changed(), (<-chan struct{})(nil), (<-chan time.Time)(nil)
		err := h.followRoster(group)
		h.tendBerth(group)
		if earlier := s.trouble.Swap(&err); err != nil {
			if again = time.After(fullPause); earlier == nil || *earlier == nil {
				h.config.Logger.Error("cannot begin or erase a replica", "shard", group+1, "error", err)
			}
		} else if g := s.group.Load(); g != nil {
			changed, spent = nil, g.spent
		} else if s.berth.opened.Load() != nil {
			again = time.After(fullPause)
		}
		select {
		case <-changed:
		case <-spent:
		case <-again:
		case <-s.berth.wanted:
		case <-ctx.Done():
			return
		}
	}
}

func (h *Host) followRoster(group int) error {
	s := &h.seats[group]
	g := s.group.Load()
	if g != nil && !g.isSpent() {
		return nil
	} else if g != nil {
		if !g.isStopped() {
			close(g.stop)
		}
		<-g.stopped
	}
	err := h.save()                                                // the roster is the tombstone of an erased replica
	if files := h.config.Files; g != nil && embedded.IsFull(err) { // the log still shows that it may be erased
		err = cmp.Or(files.RemoveAll(files.PathJoin(g.innerDir(), stateName)), h.save())
	}
	if err != nil {
		return err
	} else if g != nil {
		if err := h.erase(group); err != nil {
			return err
		}
		if g.outgrown {
			g.awaitRoom()
		}
		s.group.Store(nil)
		s.changed.wake()
		g.logger.Info("this machine has erased its replica")
	}
	if h.leaving.Load() {
		return nil
	}
	return h.occupy(group)
}

// erase removes a stopped replica's folder, as a whole or not at all.
func (h *Host) erase(group int) error {
	files, outer := h.config.Files, h.config.Dir(group)
	erased := files.PathJoin(outer, erasedName)
	if err := files.Rename(files.PathJoin(outer, embedded.ReplicaFolder), erased); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if err := raftlog.SyncFolder(files, outer); err != nil {
		return err
	} else if err := files.RemoveAll(erased); err != nil {
		return err
	}
	if files == vfs.Default && files.Remove(files.PathJoin(outer, "LOCK")) == nil {
		_ = syscall.Rmdir(outer) // which spares a link, a disk of its own, and a folder with more in it
	}
	return nil
}

// hearNotice tells the replica what its machine knows.
func (g *Group) hearNotice() {
	if known := g.host.known.Load().notices[g.number]; known != g.heard {
		g.heard = known
		g.replica.Hear(known)
		g.replica.Flush()
	}
}

// tellNotice tells the machine what its replica knows.
func (g *Group) tellNotice() {
	if own, bound := g.replica.Notice(); bound && own != g.told && own.Roster.Version() > 0 {
		g.told = own
		g.host.learn(nil, gossip{Notices: map[int]core.Notice{g.number: own}})
	}
	if seen := g.status.Load(); (seen.Erasable || errors.Is(seen.Failure, errEmptyNoSeat)) && !g.isSpent() {
		close(g.spent)
	}
}

func isClosed(signal chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func (g *Group) isSpent() bool   { return isClosed(g.spent) }
func (g *Group) isStopped() bool { return isClosed(g.stop) }

// isFormer reports whether the replica has lost its seat, even if it cannot know that.
func (g *Group) isFormer() bool {
	own, latest := g.status.Load().Roster, g.host.known.Load().roster(g.number)
	seat := own.SeatOf(g.host.self())
	return g.view.Load().Retired || seat == 0 || latest.Version() > own.Version() && latest[seat-1] != own[seat-1]
}

// leftovers returns, by group, what keeps this machine from following a roster.
func (h *Host) leftovers() map[int]Problem {
	all, own := map[int]Problem{}, h.Address(h.config.Self)
	for group := range h.seats {
		s := &h.seats[group]
		if trouble := s.trouble.Load(); trouble != nil && *trouble != nil {
			all[group] = Problem{What: fmt.Sprintf("%s cannot begin or erase a replica: %v", own, *trouble), Remedy: "check its disk; it keeps trying"}
		} else if g := s.group.Load(); g != nil && g.isFormer() {
			notice, told := h.known.Load().notices[group]                  // no earlier than what isFormer saw
			known := told || time.Since(g.view.Load().since) > retellEvery // a replica hears of its move before its machine does
			if seen := g.status.Load(); embedded.IsFull(seen.Failure) && (!notice.Settled || g.isSpent()) {
				all[group] = Problem{What: fmt.Sprintf("%s has a full disk, and a replica that has lost its seat", own), Remedy: "wait, and it will erase that once its successor is current"}
			} else if seen.Failure != nil || known && !seen.Empty && seen.Origin != notice.Origin {
				all[group] = Problem{
					What:   fmt.Sprintf("%s keeps a replica that has lost its seat, since that is damaged or may have what its successors lack", own),
					Remedy: keepFirst + "; then move the shard's folder away, and start it again",
				}
			}
		}
	}
	return all
}

// awaitRemoval returns ErrRemoved once this machine has been removed and has erased what it may, or nil once ctx ends.
func (h *Host) awaitRemoval(ctx context.Context) error {
	for k := h.known.Load(); k.Machines[h.config.Self].State != plan.Removed; k = h.known.Load() {
		select {
		case <-k.changed:
		case <-ctx.Done():
			return nil
		}
	}
	for began := time.Now(); len(h.opened()) > 0 && !h.heardLast.Load() && time.Since(began) < farewellTime; {
		if !pause.For(ctx, core.Tick) {
			return nil
		}
	}
	if kept := h.Held(); kept > 0 {
		return fmt.Errorf("%w; it has kept %d replicas, since it cannot tell that the others have all that those hold: "+
			"if the inbox was held while this machine was away, read them as \"A disk that has what the others lack\" in docs/operating-replicas.md says, and then delete its folder", ErrRemoved, kept)
	}
	return fmt.Errorf("%w: delete its folder, which holds the inbox's keys", ErrRemoved)
}

// Seat is whichever replica of a group its machine has. Lead must not be called at the same time as any other of its methods.
type Seat struct {
	*seat
	led *Group
}

// Seat returns this machine's in a group.
func (h *Host) Seat(group int) *Seat { return &Seat{seat: &h.seats[group]} }

// Lead is as in Group, and also waits for a replica to arrive.
func (s *Seat) Lead(ctx context.Context) (term uint64, ended <-chan struct{}, err error) {
	for {
		changed := s.changed.next()
		if s.led = s.group.Load(); s.led != nil {
			if term, ended, err = s.led.Lead(ctx); !errors.Is(err, errStopped) {
				return term, ended, err
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return 0, nil, ctx.Err()
		}
	}
}

// DB is that of the replica which led last.
func (s *Seat) DB() kv.DB { return s.led.DB() }

// HoldIfOld is that of the replica which led last.
func (s *Seat) HoldIfOld(ctx context.Context, hold func(wentBack bool) error) error {
	return s.led.HoldIfOld(ctx, hold)
}

// broadcast wakes all who wait for it.
type broadcast struct{ waited atomic.Pointer[chan struct{}] }

func (b *broadcast) next() <-chan struct{} {
	for {
		if waited := b.waited.Load(); waited != nil {
			return *waited
		}
		b.waited.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

func (b *broadcast) wake() {
	if waited := b.waited.Swap(nil); waited != nil {
		close(*waited)
	}
}
