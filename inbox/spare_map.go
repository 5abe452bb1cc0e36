package inbox

import (
	"bytes"
	"context"
	"slices"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store/replica"
)

// No seat moves under a first map, and only the first shard can agree on the next. So that shard keeps a spare one, which
// changes nothing, and each machine remembers it. It comes into force with the first change, or when the other shards must heal.

const spareMapEvery = 10 * time.Second

// sparePrefix keeps the row from being read as a map that is in force.
var sparePrefix = []byte("spare ")

// keepSpareMap ends once the inbox has a later map.
func (in *Inbox) keepSpareMap() {
	for chart := in.replicas.Chart(); chart.IsFirst() && len(chart.Machines) > 3; chart = in.replicas.Chart() {
		wait := spareMapEvery
		if in.fetchSpareMap(in.ctx, chart) != nil || in.spareMap.Load() == nil {
			wait = restingRound
		}
		if !pause.For(in.ctx, wait) {
			return
		}
	}
}

// fetchSpareMap writes one if there is none. That names every shard's store, so it waits until each has a leader.
func (in *Inbox) fetchSpareMap(ctx context.Context, first replica.Chart) error {
	for shard := range first.Seats {
		if _, err := in.router.Await(ctx, shard, time.Now().Add(spareMapEvery)); err != nil {
			return err
		}
	}
	row, err := in.store.SwapChart(ctx, nil, nil)
	if _, fits := spareIn(row, first); err == nil && !fits && (len(row) == 0 || bytes.HasPrefix(row, sparePrefix)) {
		in.spareMap.Store(nil) // the first shard may have begun anew, or the settings have changed
		same := first.Map
		same.Version++
		spare, unled := in.replicas.Successor(ctx, first, same)
		if unled != nil || slices.Contains(spare.Origins, 0) {
			return unled
		}
		row, err = in.store.SwapChart(ctx, row, slices.Concat(sparePrefix, spare.Encode()))
	}
	if spare, fits := spareIn(row, first); err == nil && fits {
		in.spareMap.Store(&spare)
	}
	return err
}

// spareIn returns the spare map that a row holds, if that changes nothing of a first map. The settings make that one, so an edit outdates the spare.
func spareIn(row []byte, first replica.Chart) (spare replica.Chart, fits bool) {
	encoded, isSpare := bytes.CutPrefix(row, sparePrefix)
	spare, err := replica.ParseChart(encoded)
	return spare, isSpare && err == nil && first.IsFirst() && slices.Equal(spare.Machines, first.Machines) && slices.Equal(spare.Seats, first.Seats)
}
