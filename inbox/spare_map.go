package inbox

import (
	"context"
	"slices"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store/replica"
)

// No seat moves under a first map, and only the first shard can agree on the next. So that shard keeps a spare one, which
// changes nothing, and each machine remembers it. It comes into force with the first change, or when the other shards must heal.

const spareMapEvery = 10 * time.Second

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
	if err == nil && len(row) == 0 {
		in.spareMap.Store(nil) // the first shard may have begun anew
		same := first.Map
		same.Version++
		spare, unled := in.replicas.Successor(ctx, first, same)
		if unled != nil || slices.Contains(spare.Origins, 0) {
			return unled
		}
		row, err = in.store.SwapChart(ctx, nil, spare.Encode())
	}
	if err != nil {
		return err
	}
	spare, err := replica.ParseChart(row)
	if err == nil {
		in.spareMap.Store(&spare)
	}
	return err
}

// passOnMap takes the first shard's map, unless that is the spare one.
func (in *Inbox) passOnMap(ctx context.Context) error {
	row, err := in.store.SwapChart(ctx, nil, nil)
	written, unread := replica.ParseChart(row)
	if own := in.replicas.Chart(); err != nil || unread != nil || own.IsFirst() && written.Version == own.Version+1 && slices.Equal(written.Machines, own.Machines) && slices.Equal(written.Seats, own.Seats) {
		return err
	}
	return in.replicas.Take(written)
}
