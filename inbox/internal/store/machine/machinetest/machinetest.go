// Package machinetest runs real replicas in one process.
package machinetest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/machine"
	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/inbox/internal/store/route"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/kv"
)

// Machine is what machine.Start returns.
type Machine struct {
	Host *replica.Host
	route.Replicas
}

type roomyDisk struct{ vfs.FS }

func (roomyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
}

// Cluster is four machines. The zero value has empty disks.
type Cluster struct {
	Calm  atomic.Bool // while it is set, fickle leaders stay
	disks [4]string   // folders
}

// Start starts the machines. The first has no replica, so it forwards every call.
func (cluster *Cluster) Start(t testing.TB, shards int, newFolder func(testing.TB) string) []Machine {
	c := replica.Config{Identity: keys.Generate(), Memory: int64(shards) * 16 << 20, BeginsEmpty: true, Logger: slog.New(slog.DiscardHandler)}
	machines, listeners := make([]Machine, len(cluster.disks)), []net.Listener{}
	first := plan.Map{Version: 1}
	for _, on := range plan.Place(3, shards) {
		first.Seats = append(first.Seats, plan.Seats{on[0] + 1, on[1] + 1, on[2] + 1})
	}
	for i := range machines {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners = append(listeners, listener)
		first.Machines = append(first.Machines, plan.Machine{Address: listeners[i].Addr().String(), State: plan.Active})
	}
	for i := range machines {
		// vfs.MemFS grows a file byte by byte, so under the race detector one large commit would outlast a leader's lease.
		if cluster.disks[i] == "" {
			cluster.disks[i] = newFolder(t)
		}
		c.Self, c.Listener, c.Files, c.Chart = i, listeners[i], roomyDisk{vfs.Default}, replica.FirstChart(first)
		c.Dir, c.Rosters = func(shard int) string { return filepath.Join(cluster.disks[i], fmt.Sprint(shard)) }, filepath.Join(cluster.disks[i], "rosters")
		host, replicas, err := machine.Start(c)
		if err != nil {
			t.Fatal(err)
		}
		machines[i] = Machine{host, replicas}
		t.Cleanup(func() { _ = host.Close() })
		for shard, group := range replicas.Groups {
			if strings.Contains(t.Name(), "/"+Fickle+"/") {
				replicas.Groups[shard] = &fickleGroup{Group: group, calm: &cluster.Calm}
			}
		}
	}
	return machines
}

// The kinds of leader.
const (
	Steady = "replicated"
	// Under Fickle ones, each commit that writes something new takes effect, fails, and ends its leader's tenure.
	Fickle = Steady + "-and-fickle"
)

// Rerun runs tests so that Wanted is true of them.
func Rerun(t *testing.T, leaders string, tests ...func(*testing.T)) {
	t.Run(leaders, func(t *testing.T) {
		t.Parallel()
		for _, test := range tests {
			name := runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()
			t.Run(name[strings.LastIndex(name, ".")+1:], func(t *testing.T) {
				t.Parallel()
				t.Run("", test)
			})
		}
	})
}

// Wanted reports whether a test's rig should Start replicas in place of its usual store.
func Wanted(t testing.TB) bool { return strings.Contains(t.Name(), "/"+Steady) }

type fickleGroup struct {
	route.Group
	calm    *atomic.Bool
	tenures uint64
	end     func()
	last    []kv.Pair // the writes that ended the last tenure
}

func (g *fickleGroup) Lead(ctx context.Context) (uint64, <-chan struct{}, error) {
	term, deposed, err := g.Group.Lead(ctx)
	if err != nil {
		return 0, nil, err
	}
	tenure, end := context.WithCancel(ctx)
	go func() {
		defer end()
		select {
		case <-deposed:
		case <-tenure.Done():
		}
	}()
	g.tenures, g.end = g.tenures+1, end
	return term<<32 + g.tenures, tenure.Done(), nil
}

func (g *fickleGroup) DB() kv.DB { return fickleDB{g.Group.DB(), g} }

type fickleDB struct {
	kv.DB
	group *fickleGroup
}

func (db fickleDB) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	var made kv.Changes
	err := db.DB.Update(ctx, func(tx kv.Tx) (_ kv.Changes, err error) {
		made, err = change(tx)
		return made, err
	})
	if g := db.group; err == nil && len(made.Writes) > 0 && !g.calm.Load() && !reflect.DeepEqual(made.Writes, g.last) {
		g.last = made.Writes
		g.end()
		return kv.ErrUnavailable
	}
	return err
}
