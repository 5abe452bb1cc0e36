package replica

import (
	"errors"
	"fmt"

	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// Damage shows only to a read that meets it. So a replica notes it beside its log, and after a start counts as damaged
// until it has read its whole state.

const (
	damageName = "damage"
	checkBytes = 4 << 20 // in one step of that reading
)

var errWasDamaged = fmt.Errorf("%w: so it was before this start", kv.ErrDamaged)

// keepDamage follows each tick.
func (g *Group) keepDamage() {
	if f := g.folder; f != nil && !f.damaged && g.phase() == core.Damaged {
		f.damaged = true
		if err := replaceFile(f.files, f.files.PathJoin(f.dir, damageName), nil); err != nil {
			g.logger.Warn("could not note that this replica is damaged", "error", err)
		}
	}
}

// recallDamage follows each opening.
func (g *Group) recallDamage() {
	f := g.folder
	if _, err := f.files.Stat(f.files.PathJoin(f.dir, damageName)); err == nil {
		f.damaged = true
		g.replica.NoteDamage(&f.state, errWasDamaged)
		g.checkFrom(f, []byte{0})
	}
}

// checkFrom reads on until a read fails, or the replica stops.
func (g *Group) checkFrom(f *folder, from []byte) {
	world{g, f}.Aside(func() func() {
		_, next, err := f.state.Page(from, []byte{0xff}, checkBytes)
		return func() {
			switch {
			case err != nil || g.isStopped() || g.replica.Halted() != nil:
			case next != nil:
				g.checkFrom(f, next)
			case errors.Join(f.files.Remove(f.files.PathJoin(f.dir, damageName)), raftlog.SyncFolder(f.files, f.dir)) == nil:
				f.damaged = false
				g.replica.NoteDamage(&f.state, nil)
				g.publish()
			}
		}
	})
}
