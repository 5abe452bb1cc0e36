package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// awaitProblem waits until a machine's status has a problem and a remedy with these words.
func (m *machine) awaitProblem(what, remedy string) {
	m.cluster.t.Helper()
	testkit.Eventually(m.cluster.t, "a status with: "+what, func() bool {
		return slices.ContainsFunc(m.group().Status().Problems, func(p Problem) bool {
			return strings.Contains(p.What+p.Cause, what) && strings.Contains(p.Remedy, remedy)
		})
	})
}

func TestAnOldOrEmptyDiskIsRefilled(t *testing.T) {
	t.Parallel()
	for _, empty := range []bool{false, true} {
		t.Run(fmt.Sprint("empty=", empty), func(t *testing.T) {
			t.Parallel()
			c, values := startCluster(t), map[string][]byte{}
			c.put("gone", []byte("soon"))
			c.settle()
			bad := c.leader()
			backup := bad.disk().image(100)
			for i := range 40 {
				values[fmt.Sprint("k", i)] = testkit.Random(64 << 10)
				c.put(fmt.Sprint("k", i), values[fmt.Sprint("k", i)])
			}
			values["gone"] = nil
			c.put("gone", nil)
			c.settle()
			if bad.stop(); empty {
				backup = emptyDisk()
			}
			bad.files = backup
			bad.start()
			c.settle()
			bad.lead()
			for key, value := range values {
				c.expect(key, value)
			}
			bad.stop()
			if names := testkit.Must(bad.files.List(bad.dir(0) + "/replica")); len(names) != 2 {
				t.Errorf("its folder has %q", names)
			}
		})
	}
}

// Two machines confirm a write. Both die, and one returns with an old disk, beside the third.
func TestAnOldDiskWaitsForTheWholeCopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for _, m := range c.machines {
		m.keepTokens()
	}
	c.start().settle()
	whole := c.leader()
	bad, behind := whole.others()
	backup := bad.disk().image(100)
	behind.stop()
	c.put("k", []byte("confirmed"))
	whole.stop()
	bad.stop()
	bad.files = backup
	bad.start()
	behind.start()
	bad.awaitProblem("cannot tell whether the shard has gone on", "start that machine")
	behind.awaitProblem("has not heard from both others", "status on that machine")
	if leader, _ := c.leading(0); leader != nil {
		t.Fatal("they went on without it")
	}
	whole.start()
	c.expect("k", []byte("confirmed"))
}

func TestRestartedProcessesCarryOnWhileAMachineIsDead(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for _, m := range c.machines {
		m.keepTokens()
	}
	c.start().settle()
	for _, m := range c.machines {
		m.stop()
	}
	c.machines[1].start()
	c.machines[2].start()
	c.put("k", []byte("v"))
}

func TestTokensAreNotKeptOnADisk(t *testing.T) {
	t.Parallel()
	m := newCluster(t).machines[0]
	m.tokens = t.TempDir()
	if lasting, err := os.MkdirTemp("/var/tmp", "lanternpost-test-"); err == nil { //nolint:usetesting // CI keeps that one in memory
		t.Cleanup(func() { _ = os.RemoveAll(lasting) })
		m.tokens = lasting
	}
	if checkVolatile(m.tokens) == nil {
		t.Skip("temporary files are in memory here")
	} else if err := m.tryStart(); !errors.Is(err, errLasting) {
		t.Error(err)
	}
}

func TestANewFolderOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	m := newCluster(t).machines[0]
	m.root = "/several/new/folders"
	m.start()
	if _, err := raftlog.Read(m.disk().image(0), m.dir(0)+"/replica"); err != nil {
		t.Error(err)
	}
}

func TestAllThreeLoseTheirPower(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for round := range 3 {
		for i := range 30 {
			c.put(fmt.Sprint("k", i), fmt.Appendf(nil, "%9000d", round))
		}
		for _, m := range c.machines {
			m.cutPower()
		}
		c.start()
		for i := range 30 {
			c.expect(fmt.Sprint("k", i), fmt.Appendf(nil, "%9000d", round))
		}
	}
}

func TestADamagedReplicaDoesNotStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.put("k", []byte("v"))
	c.onLeader(0, func(ctx context.Context, db kv.DB) error { return db.Reclaim(ctx) })
	m := c.leader()
	c.settle()
	m.stop()
	whole, inner := m.disk(), m.dir(0)+"/replica/"
	rewrite := func(change func([]byte) []byte) error {
		content := change(contentOf(m.files, inner+raftlog.Name))
		_, err := testkit.Must(m.files.Create(inner+raftlog.Name, vfs.WriteCategoryUnspecified)).Write(content)
		return err
	}
	for name, damage := range map[string]func() error{
		"its last byte": func() error { return rewrite(func(b []byte) []byte { b[len(b)-1] ^= 1; return b }) },
		"a short log":   func() error { return rewrite(func(b []byte) []byte { return b[:len(b)-1] }) },
		"no log":        func() error { return m.files.Remove(inner + raftlog.Name) },
		"no state": func() error {
			names := testkit.Must(m.files.List(inner))
			return m.files.RemoveAll(inner + slices.Max(names))
		},
	} {
		m.files = whole.image(100)
		testkit.Must(0, damage())
		for range 2 { // a refusal mends nothing
			if err := m.tryStart(); err == nil || !strings.Contains(err.Error(), "move its folder away") {
				t.Fatalf("%s: %v", name, err)
			}
		}
	}
	m.files = emptyDisk()
	m.start()
	c.settle()
}

func TestADamagedReplicaLeavesItsMachinesOthersRunning(t *testing.T) {
	t.Parallel()
	c := startCluster(t, plan.Place(3, 3)...)
	c.settle()
	m := c.machines[0]
	m.stop()
	testkit.Must(0, m.files.Remove(m.dir(1)+"/replica/"+raftlog.Name))
	state := m.dir(2) + "/replica/" + stateName + "/"
	for _, name := range testkit.Must(m.files.List(state)) {
		if strings.HasPrefix(name, "MANIFEST") {
			testkit.Must(0, m.files.Remove(state+name))
		}
	}
	m.start()
	c.settle()
	c.onLeader(1, func(ctx context.Context, db kv.DB) error {
		return write(ctx, db, kv.Pair{Key: []byte("k"), Value: []byte("v")})
	})
	if got := m.host.Load().Survey(t.Context())[1]; got.Replicas[m.host.Load().Group(1).seat()-1].Phase != core.Halted || !strings.Contains(fmt.Sprint(got.Problems), m.dir(1)) {
		t.Errorf("the status is %v", got)
	}
	c.machines[1].stop()
	c.put("k", []byte("v"))
}

func TestALeaderWithADamagedTableGivesWay(t *testing.T) {
	t.Parallel()
	c, value := startCluster(t), testkit.Random(20<<10)
	c.put("k", value)
	c.onLeader(0, func(ctx context.Context, db kv.DB) error { return db.Reclaim(ctx) })
	c.settle()
	m := c.leader()
	m.stop()
	dir := m.dir(0) + "/replica/" + slices.Max(testkit.Must(m.files.List(m.dir(0)+"/replica"))) + "/"
	for _, name := range testkit.Must(m.files.List(dir)) {
		if at := bytes.Index(contentOf(m.files, dir+name), value[:40]); at >= 0 {
			testkit.Must(testkit.Must(m.files.OpenReadWrite(dir+name, vfs.WriteCategoryUnspecified)).WriteAt([]byte("damage"), int64(at)))
		}
	}
	m.start()
	m.lead()
	c.expect("k", value)
	other, _ := m.others()
	other.awaitProblem("is damaged", "move its folder away")
}

func TestAReplicaCarriesOnAfterAFullDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.settle()
	full := c.leader()
	full.disk().free.Store(0)
	c.put("k", []byte("v"))
	full.awaitProblem("disk is full", "free some space")
	full.disk().free.Store(1 << 30)
	c.settle()
	full.lead()
	c.expect("k", []byte("v"))
}

func TestALeaderThatIsDownToItsReserveRefusesNothingAndHandsOver(t *testing.T) {
	t.Parallel()
	const reserve = 4 << 30
	c := newCluster(t)
	for _, m := range c.machines {
		m.reserve = reserve
		m.disk().free.Store(reserve + 300<<20)
	}
	c.start().settle()
	testkit.Eventually(t, "a clean status", func() bool { return c.leader().group().Status().Problems == nil })
	full := c.leader()
	full.disk().free.Store(reserve)
	testkit.Eventually(t, "another leader", func() bool {
		if free, err := full.group().DB().Free(); err == nil && free <= reserve && full.group().Status().Problems == nil {
			t.Fatal("it has no room, though two disks do")
		}
		return c.leader() != full
	})
}

func TestFreeIsWhatTwoMachinesCanTake(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.machines[0].disk().free.Store(100 << 20)
	c.machines[1].disk().free.Store(100 << 20)
	c.machines[2].lead()
	testkit.Eventually(t, "the peers' space to count", func() bool {
		free, err := c.leader().group().DB().Free()
		return err == nil && free < 100<<20
	})
}

func TestStatusShowsLagAndWhatIsWrong(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.settle()
	testkit.Eventually(t, "a clean status", func() bool {
		s := c.machines[1].group().Status()
		return s.Leader == c.leader().place && s.Problems == nil && s.Replicas == [3]Replica{{0, core.Current, 0}, {1, core.Current, 0}, {2, core.Current, 0}}
	})
	watcher, away := c.machines[0], c.machines[2]
	resume := away.pause()
	for range 5 {
		c.put("k", []byte("v"))
	}
	away.awaitProblem("disk does not answer", "check the disk")
	watcher.awaitProblem("its machine is connected", "status on that machine")
	testkit.Eventually(t, "its lag to show", func() bool {
		got := watcher.group().Status().Replicas[2]
		return got.Phase == core.Unreachable && got.Lag >= 5
	})
	resume()
	away.stop()
	away.identity = keys.Generate()
	away.start()
	watcher.awaitProblem("does not hold the key", "the same peers.key")
}

func TestBadPlacementsAreRefused(t *testing.T) {
	t.Parallel()
	m := newCluster(t).machines[0]
	for _, group := range []plan.Seats{{0, 1, 1}, {0, 1, 3}, {-1, 0, 1}} {
		config := m.config()
		config.Chart.First = []plan.Seats{group}
		if _, err := Start(config); err == nil {
			t.Fatalf("%v is taken", group)
		}
	}
}

func makeLone(t *testing.T, m *machine, value []byte) {
	db := testkit.Must(embedded.Open(m.files, m.dir(0), testMemory, quiet))
	testkit.Must(0, errors.Join(write(t.Context(), db, kv.Pair{Key: []byte("lone"), Value: value}), db.Close()))
}

func TestALoneStoreGrowsToThree(t *testing.T) {
	t.Parallel()
	c, value := newCluster(t).onRealDisks(), testkit.Random(100)
	lone := c.machines[1]
	if Convert(lone.files, lone.dir(0), 7, quiet) == nil {
		t.Error("nothing is converted")
	}
	makeLone(t, lone, value)
	if err := lone.tryStart(); !errors.Is(err, ErrUnconverted) {
		t.Fatalf("an unconverted folder: %v", err)
	}
	testkit.Must(0, Convert(lone.files, lone.dir(0), 7, quiet))
	if err := Convert(lone.files, lone.dir(0), 7, quiet); !errors.Is(err, ErrConverted) {
		t.Errorf("a second conversion: %v", err)
	}
	if _, err := embedded.Open(lone.files, lone.dir(0), testMemory, quiet); err == nil || !strings.Contains(err.Error(), "only with its peers") {
		t.Fatalf("a replica opened alone: %v", err)
	}
	c.start().settle()
	lone.stop()
	c.expect("lone", value)

	testkit.Must(0, lone.files.Remove(lone.dir(0)+"/replica/"+raftlog.Name))
	if err := Convert(lone.files, lone.dir(0), 7, quiet); !errors.Is(err, ErrConverted) {
		t.Errorf("converting a replica that has lost its log: %v", err)
	}
}

// failing fails one rename, as a crash would.
type failing struct {
	vfs.FS
	renames int
}

func (f *failing) Rename(from, to string) error {
	if strings.Contains(to, "/replica/") {
		if f.renames--; f.renames == 0 {
			return errors.New("interrupted")
		}
	}
	return f.FS.Rename(from, to)
}

func TestAnInterruptedConversionOpensOnlyOnceItIsRepeated(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	m := c.machines[0]
	for renames := 1; ; renames++ {
		m.files = emptyDisk()
		makeLone(t, m, []byte("v"))
		if Convert(&failing{m.files, renames}, m.dir(0), 7, quiet) == nil {
			break
		}
		if _, err := embedded.Open(m.files, m.dir(0), testMemory, quiet); err == nil || m.tryStart() == nil {
			t.Fatalf("it opens after %d renames", renames)
		}
		testkit.Must(0, Convert(m.files, m.dir(0), 7, quiet))
		db := testkit.Must(embedded.OpenUnsynced(m.files, m.dir(0)+"/replica/"+stateName, testMemory, quiet))
		if values := testkit.Must(db.Get(t.Context(), []byte("lone"))); string(values[0]) != "v" {
			t.Errorf("it has lost its data after %d renames", renames)
		}
		testkit.Must(0, db.Close())
	}
	c.machines[1].files = m.disk().image(100) // a copy of the folder does as well as an empty one
	c.start().settle()
	c.expect("lone", []byte("v"))
}
