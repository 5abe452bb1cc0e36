package replica

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"time"

	"lanternpost/inbox/internal/store/embedded"
)

// berthLife is how long a folder waits for a move after that was last asked for.
const berthLife = 2 * moveTime

// A berth is an empty folder that a machine opens before it accepts a move. That takes dozens of syncs, for which the
// shard's writes would otherwise wait, and which could outlast the leaver's will. A start erases one that has no seat.
type berth struct {
	wanted   chan struct{} // wakes tendSeat, which does the work
	wantedAt atomic.Pointer[time.Time]
	triedAt  atomic.Pointer[time.Time] // when there last was no more to do for it
	opened   atomic.Pointer[opening]
}

// isReady also asks for it. It holds after a failure too, which the replica then meets and reports.
func (b *berth) isReady() bool {
	b.wantedAt.Store(new(time.Now()))
	select {
	case b.wanted <- struct{}{}:
	default:
	}
	return isWithin(b.triedAt.Load(), probeLife)
}

func isWithin(at *time.Time, age time.Duration) bool { return at != nil && time.Since(*at) < age }

func (b *berth) take() *opening { return b.opened.Swap(nil) }

// tendBerth opens one that is wanted, and erases one that no longer is.
func (h *Host) tendBerth(group int) {
	s, files := &h.seats[group], h.config.Files
	if !isWithin(s.berth.wantedAt.Load(), berthLife) {
		h.giveUpBerth(group)
		return
	}
	lacks := func(name string) bool {
		_, err := files.Stat(files.PathJoin(h.config.Dir(group), name))
		return errors.Is(err, fs.ErrNotExist)
	}
	if lacks(embedded.ReplicaFolder) && lacks(outgrownName) && s.group.Load() == nil && !h.isSeated(group) && isWithin(s.berth.wantedAt.Load(), probeLife) {
		if o, err := h.beginOpening(group); err == nil {
			if s.berth.opened.Store(o); o.openRest(h.config.Logger.With("shard", group+1)) != nil {
				h.giveUpBerth(group)
			}
		}
	}
	s.berth.triedAt.Store(new(time.Now()))
}

// giveUpBerth leaves what it cannot erase to occupy, which tries again and reports that.
func (h *Host) giveUpBerth(group int) {
	if o := h.seats[group].berth.take(); o != nil && o.close() == nil {
		_ = h.erase(group)
	}
}
