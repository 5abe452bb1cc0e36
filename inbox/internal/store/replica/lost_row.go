package replica

import (
	"context"

	"lanternpost/internal/base/kv"
)

// trial asks a machine to read one row of its replica.
type trial struct {
	Group int
	Key   []byte
}

// IsLost reports whether all three replicas find a row damaged. One that does not say so, as of an earlier release, may have it.
func (d database) IsLost(ctx context.Context, key []byte) bool {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	g := d.group
	for _, seat := range g.status.Load().Roster {
		if !g.host.ask(ctx, int(seat.Machine), survey{Try: &trial{g.number, key}}).Groups[g.number].RowDamaged {
			return false
		}
	}
	return true
}

// try makes one trial at a time, and says nothing against a row that it has not read.
func (g *Group) try(key []byte, answer func(damaged bool)) {
	if !g.trying.CompareAndSwap(false, true) {
		answer(false)
		return
	}
	done := func(err error) {
		g.trying.Store(false)
		answer(kv.IsLasting(err))
	}
	g.events.add(func() {
		f := g.folder
		if f == nil {
			done(nil)
			return
		}
		world{g, f}.Aside(func() func() {
			_, err := f.state.Get(context.Background(), key)
			return func() { done(err) }
		})
	})
}
