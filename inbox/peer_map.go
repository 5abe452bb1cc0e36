package inbox

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strings"
	"time"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica"
)

// mapFile is the folder's copy of the store's map of machines, by which an emptied machine finds the others. See store_map.go.
const mapFile = "peers.map"

// chart returns the folder's map, or else the first.
func (c Config) chart() (replica.Chart, error) { return c.readChart(mapFile) }

// machines is the chart's map, for callers that can do with the first if the folder's cannot be read.
func (c Config) machines() plan.Map {
	if kept, err := c.chart(); err == nil {
		return kept.Map
	}
	return c.firstMap()
}

// contacts returns the peers that a map has never had.
func (c Config) contacts(m plan.Map) (addresses []string) {
	for _, peer := range c.founders() {
		if !slices.ContainsFunc(m.Machines, func(known plan.Machine) bool { return known.Address == peer.Address }) {
			addresses = append(addresses, peer.Address)
		}
	}
	return addresses
}

// published returns the peers' port at the inbox's address, unless the map has that under the same name. Machines that were
// removed together, and start from old disks, can learn of that nowhere else.
func (c Config) published(m plan.Map, self int) string {
	host, _, _ := net.SplitHostPort(strings.ToLower(c.Address))
	_, port, _ := net.SplitHostPort(m.Machines[self].Address)
	if address := net.JoinHostPort(host, port); host != "" && !slices.Contains(m.Addresses(), address) {
		return address
	}
	return ""
}

func (in *Inbox) leadsFirstShard() bool { return in.router.Lead(0).Local != nil }

// isLeaving reports whether this machine has been asked to leave the inbox.
func (in *Inbox) isLeaving() bool {
	if in.replicas == nil {
		return false
	}
	state := in.replicas.Map().Machines[in.replicas.Self()].State
	return state == plan.Leaving || state == plan.Removed
}

// quietPlaces returns those of the machines that may just have hung. A stream that is sent to one waits for several seconds.
func (in *Inbox) quietPlaces() (places []string) {
	if in.replicas == nil {
		return nil
	}
	for _, machine := range in.replicas.Chart().Members() {
		if in.router.IsQuiet(machine) {
			places = append(places, strings.ToLower(in.replicas.Place(machine)))
		}
	}
	return places
}

// readMap returns the first shard's row, once this machine has taken the map in it. The machine's own may be later, if that shard has gone back.
func (in *Inbox) readMap(ctx context.Context) (row []byte, err error) {
	if row, err = in.store.SwapChart(ctx, nil, nil); err != nil {
		return nil, err
	} else if written, unread := replica.ParseChart(row); unread == nil {
		err = in.replicas.Take(written)
	}
	return row, err
}

// changeMap makes a change to the latest map, and makes it again if another comes first. A map of the same version means no change.
func (in *Inbox) changeMap(ctx context.Context, change func(plan.Map) (plan.Map, error)) (plan.Map, error) {
	for {
		row, err := in.readMap(ctx)
		if spare, fits := spareIn(row, in.replicas.Chart()); err == nil && fits { // other machines may have put it in force
			err = in.replicas.Take(spare)
		}
		old := in.replicas.Chart()
		if err != nil {
			return old.Map, err
		}
		changed, err := change(old.Map)
		if err != nil || changed.Version == old.Version {
			return old.Map, err
		}
		next, err := in.replicas.Successor(ctx, old, changed)
		if err == nil {
			row, err = in.store.SwapChart(ctx, row, next.Encode())
		}
		if err != nil {
			return old.Map, err
		} else if bytes.Equal(row, next.Encode()) {
			return changed, in.replicas.Take(next)
		}
	}
}

// followMap passes on a map whose writer has died first, and keeps up with the machines.
func (in *Inbox) followMap(c Config) {
	watched, forgotten := map[int]bool{in.replicas.Self(): true}, map[int]bool{}
	for ticks := time.Tick(round); ; {
		changed, chart := in.replicas.Changed(), in.replicas.Chart()
		zones := map[string]string{}
		for _, machine := range chart.Members() {
			if zone := chart.Machines[machine].Zone; zone != "" {
				zones[strings.ToLower(in.replicas.Place(machine))] = zone
			}
			if !watched[machine] {
				watched[machine] = true
				in.working.Go(func() { in.tellWhileMissed(c, machine) })
			}
		}
		in.peers.noteZones(zones)
		select {
		case <-changed:
		case <-ticks:
			if in.leadsFirstShard() {
				_, _ = in.readMap(in.ctx) // or else the next round does
				for number, machine := range chart.Machines {
					forgotten[number] = forgotten[number] || machine.State == plan.Removed && in.store.ForgetMachine(in.ctx, number) == nil
				}
			}
		case <-in.ctx.Done():
			return
		}
	}
}
