//go:build knownbugs

package replica

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// One of twelve machines starts with its six copies, and is given a copy of each other shard as its peers fail.
func TestKnownBugManyCopiesPassMemory(t *testing.T) {
	const machines, groups, memory = 12, 24, 96 << 20
	chart := FirstChart(plan.Map{Machines: make([]plan.Machine, machines), Seats: plan.Place(machines, groups)})
	var taken int64
	for held := 1; held <= groups; held++ {
		each, _ := Config{Memory: memory, Files: emptyDisk()}.share(chart, held)
		taken += each
	}
	if taken > memory {
		t.Errorf("its caches take %d of %d MiB", taken>>20, memory>>20)
	}
}

func TestKnownBugDamagedPairRefillsNobody(t *testing.T) {
	c, values := startCluster(t), [][]byte{testkit.Random(200 << 10), testkit.Random(200 << 10)}
	c.put("a", values[0])
	c.put("z", values[1])
	c.onLeader(0, func(ctx context.Context, db kv.DB) error { return db.Reclaim(ctx) })
	c.settle()
	for i, value := range values {
		m, damaged := c.machines[i], false
		testkit.Eventually(t, "a table with the value", func() bool {
			dir := m.dir(0) + "/replica/" + stateName + "/"
			for _, name := range testkit.Must(m.files.List(dir)) {
				if at := bytes.Index(contentOf(m.files, dir+name), value[:40]); at >= 0 {
					testkit.Must(testkit.Must(m.files.OpenReadWrite(dir+name, vfs.WriteCategoryUnspecified)).WriteAt([]byte("damage"), int64(at)))
					damaged = true
				}
			}
			return damaged
		})
		m.stop()
		m.start()
		c.settle()
	}
	third := c.machines[2]
	third.stop()
	third.files = emptyDisk()
	third.start()
	for began := time.Now(); third.group() == nil || third.group().phase() != core.Current; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatalf("each row is sound on one of the others, but the third is still %v", third.group().phase())
		}
	}
}
