package replica

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// smallDisk is filled by its own files.
type smallDisk struct {
	vfs.FS
	total int64
}

func (d smallDisk) used(dir string) (size int64) {
	names, _ := d.List(dir)
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(dir, name)); err == nil && info.IsDir() {
			size += d.used(d.PathJoin(dir, name))
		} else if err == nil {
			size += info.Size()
		}
	}
	return size
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(0, d.total-d.used("/"))), TotalBytes: uint64(d.total)}, nil
}

func (m *machine) awaitPhase(want core.Phase) {
	m.cluster.t.Helper()
	testkit.Eventually(m.cluster.t, "a replica that is "+want.String(), func() bool {
		g := m.group()
		return g != nil && g.phase() == want
	})
}

func TestADiskThatTheStoreHasFilledRecoversOnceItsShardHasShrunk(t *testing.T) {
	t.Parallel()
	const rows = 100
	c, secret := newCluster(t), testkit.Random(200)
	full := c.machines[2]
	full.files = smallDisk{full.files, 24 << 20}
	c.start().put("secret", secret)
	c.settle()
	for i := range rows {
		c.put(fmt.Sprint("k", i), testkit.Random(256<<10))
	}
	full.awaitPhase(core.Halted)
	full.stop()
	full.start()
	full.awaitProblem("disk is full", "delete messages")
	c.put("secret", nil)
	for i := 1; i < rows; i++ {
		c.put(fmt.Sprint("k", i), nil)
	}
	c.onLeader(0, func(ctx context.Context, db kv.DB) error { return db.Reclaim(ctx) })
	full.awaitPhase(core.Current)
	testkit.Eventually(t, "the secret to leave", func() bool { return !holds(full.files, full.dir(0), secret) })
}

func TestAReplicaThatNoLongerFitsErasesWhatWasDeletedAndWaitsForRoom(t *testing.T) {
	t.Parallel()
	c, secret := newCluster(t), testkit.Random(200)
	full := c.machines[2]
	full.healAfter = time.Second
	c.start().put("secret", secret)
	c.settle()
	full.disk().free.Store(1 << 20)
	c.put("k", []byte("v"))
	full.awaitPhase(core.Halted)
	c.put("secret", nil)
	testkit.Eventually(t, "the secret to leave", func() bool {
		c.onLeader(0, func(ctx context.Context, db kv.DB) error { return db.Reclaim(ctx) })
		return !holds(full.files, full.dir(0), secret)
	})
	full.stop()
	full.disk().free.Store(CopyOverhead) // in which a replica could open
	full.start()
	full.awaitProblem("the shard does not fit", "delete messages")
	full.disk().free.Store(WorkingRoom / 2) // which its log and one rewriting would fill
	if full.group().host.hasRoomFor(1, nil) {
		t.Error("it would begin without room to work in")
	}
	full.disk().free.Store(1 << 30)
	full.awaitPhase(core.Current)
	c.settle()
}

func TestAReplicaIsNotEmptiedUnlessThatHelpsAndBothPeersAreCurrent(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for i := range 20 {
		c.put(fmt.Sprint("k", i), testkit.Random(256<<10))
	}
	c.onLeader(0, func(ctx context.Context, db kv.DB) error { return db.Reclaim(ctx) })
	c.settle()
	full := c.machines[2]
	full.disk().free.Store(0) // by another program
	c.put("k", []byte("v"))
	full.awaitPhase(core.Halted)
	g := full.group()
	wantKept := func(why string) {
		g.host.relieveOne(t.Context(), map[*Group]time.Duration{g: fullPatience}, time.Hour)
		if g.pause()(); g.isSpent() {
			t.Fatal("it is emptied, although " + why)
		}
	}
	wantKept("its shard has not shrunk")
	full.cut.Store(true) // or it would rightly be emptied meanwhile
	for i := range 20 {
		c.put(fmt.Sprint("k", i), nil)
	}
	c.machines[1].stop()
	full.cut.Store(false)
	testkit.Eventually(t, "the other peer's answer", func() bool { return g.host.Look(t.Context()).Machines[0].Answered })
	wantKept("a peer is away")
	full.disk().free.Store(1 << 30) // a stop on a full disk reports any erasing that it has cut short
	c.machines[1].start()
	c.settle()
}

func TestDamageOutlastsARestartUntilItIsGone(t *testing.T) {
	t.Parallel()
	c, value := startCluster(t), testkit.Random(20<<10)
	c.put("k", value)
	c.onLeader(0, func(ctx context.Context, db kv.DB) error { return db.Reclaim(ctx) })
	c.settle()
	m := c.leader()
	m.stop()
	replace := func(old, with []byte) {
		dir := m.dir(0) + "/replica/" + stateName + "/"
		for _, name := range testkit.Must(m.files.List(dir)) {
			if at := bytes.Index(contentOf(m.files, dir+name), old); at >= 0 {
				testkit.Must(testkit.Must(m.files.OpenReadWrite(dir+name, vfs.WriteCategoryUnspecified)).WriteAt(with, int64(at)))
			}
		}
	}
	wrong := testkit.Random(40)
	replace(value[:40], wrong)
	m.start()
	m.lead()
	c.expect("k", value)
	m.awaitPhase(core.Damaged)
	m.stop()
	m.start()
	testkit.Eventually(t, "it to catch up", func() bool { return m.group().phase() == core.Damaged || m.group().phase() == core.Current })
	if got := m.group().phase(); got != core.Damaged {
		t.Fatalf("after a restart it is %v", got)
	}
	m.stop()
	replace(wrong, value[:40])
	m.start()
	m.awaitPhase(core.Current)
}

func TestEmptiedReplicasBeginOnceTheirShardsHaveLostAnother(t *testing.T) {
	t.Parallel()
	for name, free := range map[string]int64{"with room": 1 << 30, "with room only to open": CopyOverhead} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, plan.Place(3, 3)...)
			for group := range c.groups {
				c.onLeader(group, func(ctx context.Context, db kv.DB) error {
					return write(ctx, db, kv.Pair{Key: []byte("k"), Value: []byte("v")})
				})
			}
			full := c.machines[2]
			full.stop()
			full.files = emptyDisk()
			for group := range c.groups {
				testkit.Must(0, makeFolder(full.files, full.dir(group)))
				testkit.Must(0, replaceFile(full.files, full.dir(group)+"/"+outgrownName, nil))
			}
			full.disk().free.Store(free)
			c.machines[1].stop()
			full.start()
			testkit.Eventually(t, "each to begin", func() bool {
				return !slices.ContainsFunc(full.host.Load().opened(), func(g *Group) bool { return g.phase() == core.Halted })
			})
		})
	}
}
