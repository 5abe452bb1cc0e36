package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func TestMain(m *testing.M) {
	testkit.MostlyWaits()
	os.Exit(m.Run())
}

var (
	quiet = slog.New(slog.DiscardHandler)
	// small limits make a test cut its logs often.
	small = core.Limits{Cut: 64 << 10, Keep: 1 << 20, Append: 64 << 10, Piece: 16 << 10, Changes: 64}
)

const testMemory = 8 << 20

// disk is in memory, so that it can lose its power or be copied in an instant.
type disk struct {
	*vfs.MemFS
	free atomic.Int64
}

func diskOf(files *vfs.MemFS) *disk {
	d := &disk{MemFS: files}
	d.free.Store(1 << 30)
	return d
}

func emptyDisk() *disk { return diskOf(vfs.NewCrashableMem()) }

func (d *disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(d.free.Load())}, nil
}

// image keeps all that was synced, and some of the rest.
func (d *disk) image(percent int) *disk {
	return diskOf(d.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))}))
}

// cluster is hosts in one process, on loopback. Each link goes through a proxy, which can hold its bytes.
type cluster struct {
	t        testing.TB
	machines []*machine
	groups   [][3]int
}

type machine struct {
	cluster   *cluster
	place     int
	identity  *keys.Identity
	address   string
	proxies   []string // by which it reaches the others
	files     vfs.FS
	root      string
	tokens    string
	limits    core.Limits
	memory    int64
	reserve   int64
	healAfter time.Duration
	host      atomic.Pointer[Host] // nil while it is down
	cut       atomic.Bool
}

// newCluster starts nothing. With no groups it has one, on three machines.
func newCluster(t testing.TB, groups ...[3]int) *cluster {
	if groups == nil {
		groups = [][3]int{{0, 1, 2}}
	}
	c, key := &cluster{t: t, groups: groups}, keys.Generate()
	for _, group := range groups {
		for len(c.machines) <= max(group[0], group[1], group[2]) {
			c.machines = append(c.machines, &machine{
				cluster: c, place: len(c.machines), identity: key, address: testkit.ServerAddress(), files: emptyDisk(), root: "/inbox", limits: small, memory: testMemory,
			})
		}
	}
	for _, from := range c.machines {
		for _, to := range c.machines {
			from.proxies = append(from.proxies, testkit.Serve(t, func(conn *net.TCPConn) { proxy(conn, from, to) }))
		}
	}
	t.Cleanup(func() {
		for _, m := range c.machines {
			m.cut.Store(false)
			m.stop()
		}
	})
	return c
}

func startCluster(t testing.TB, groups ...[3]int) *cluster { return newCluster(t, groups...).start() }

func (c *cluster) start() *cluster {
	for _, m := range c.machines {
		m.start()
	}
	return c
}

// onRealDisks comes before the start.
func (c *cluster) onRealDisks() *cluster {
	for _, m := range c.machines {
		m.files, m.root = vfs.Default, c.t.TempDir()
		c.t.Cleanup(m.stop)
	}
	return c
}

type heldWriter struct {
	io.Writer
	held func() bool
}

func (w heldWriter) Write(p []byte) (int, error) {
	for w.held() {
		time.Sleep(5 * time.Millisecond)
	}
	return w.Writer.Write(p)
}

func proxy(near *net.TCPConn, from, to *machine) {
	far, err := net.Dial("tcp", to.address)
	if err != nil {
		return
	}
	held := func() bool { return (from.cut.Load() || to.cut.Load()) && from.cluster.t.Context().Err() == nil }
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(heldWriter{to, held}, from)
		to.Close()
	}
	go pass(far, near)
	pass(near, far)
}

func (m *machine) dir(group int) string { return fmt.Sprint(m.root, "/store-", group) }

func (m *machine) config() Config {
	c := Config{Self: m.place, Identity: m.identity, Files: m.files, Reserve: m.reserve, Logger: quiet, TokenDir: m.tokens, limits: m.limits, BeginsEmpty: true}
	c.Dir, c.Rosters, c.Memory = m.dir, m.root+"/rosters", m.memory*int64(len(m.cluster.groups))
	c.HealAfter = cmp.Or(m.healAfter, time.Hour)
	first := plan.Map{Version: 1, Seats: m.cluster.groups}
	for _, proxy := range m.proxies {
		first.Machines = append(first.Machines, plan.Machine{Address: proxy, State: plan.Active})
	}
	c.Chart = FirstChart(first)
	c.Listener = testkit.Must(net.Listen("tcp", m.address))
	return c
}

func (m *machine) tryStart() error {
	host, err := Start(m.config())
	m.host.Store(host)
	return err
}

func (m *machine) start() {
	if err := m.tryStart(); err != nil {
		m.cluster.t.Fatal(err)
	}
}

func (m *machine) stop() {
	if host := m.host.Swap(nil); host != nil {
		if err := host.Close(); err != nil {
			m.cluster.t.Error(err)
		}
	}
}

func (m *machine) disk() *disk { return m.files.(*disk) }

// cutPower leaves the disk as it was at a moment after the machine's last byte had left.
func (m *machine) cutPower() {
	m.cut.Store(true)
	resume := m.pause()
	image := m.disk().image(50)
	_ = m.host.Load().config.Listener.Close()
	host := m.host.Swap(nil)
	go func() { _ = host.close() }() // with no hand-over
	<-host.Group(0).stop             // which follows the end of its links
	resume()
	<-host.Group(0).stopped
	m.files = image
	m.cut.Store(false)
}

// pause freezes the machine's first replica, with its clock.
func (m *machine) pause() (resume func()) {
	resume = m.group().pause()
	m.cluster.t.Cleanup(resume)
	return resume
}

func (g *Group) pause() (resume func()) {
	paused, resumed := make(chan struct{}), make(chan struct{})
	g.events.add(func() {
		close(paused)
		<-resumed
	})
	<-paused
	return sync.OnceFunc(func() { close(resumed) })
}

var faults = []struct {
	name   string
	strike func(*machine) (mend func())
}{
	{"power cut", func(m *machine) func() { m.cutPower(); return m.start }},
	{"pause", (*machine).pause},
	{"partition", func(m *machine) func() { m.cut.Store(true); return func() { m.cut.Store(false) } }},
	{"old disk", func(m *machine) func() {
		backup := m.disk().image(50)
		time.Sleep(200 * time.Millisecond)
		m.cutPower()
		m.files = backup
		return m.start
	}},
}

// keepTokens comes before a start.
func (m *machine) keepTokens() {
	if runtime.GOOS != "linux" {
		m.cluster.t.Skip("only Linux has a place for tokens")
	}
	dir := testkit.Must(os.MkdirTemp("/dev/shm", "lanternpost-test-"))
	m.cluster.t.Cleanup(func() { os.RemoveAll(dir) })
	m.tokens = dir
}

func (m *machine) group() *Group { return m.host.Load().Group(0) }

func (m *machine) others() (a, b *machine) {
	return m.cluster.machines[(m.place+1)%3], m.cluster.machines[(m.place+2)%3]
}

// leading returns the machine that leads a group in the latest term, if any does.
func (c *cluster) leading(group int) (leader *machine, replica *Group) {
	term := uint64(0)
	for _, m := range c.machines {
		if host := m.host.Load(); host != nil && host.Group(group) != nil {
			if v := host.Group(group).view.Load(); v.State != nil && v.Term > term {
				leader, replica, term = m, host.Group(group), v.Term
			}
		}
	}
	return leader, replica
}

func (c *cluster) leader() (leader *machine) {
	testkit.Eventually(c.t, "a leader", func() bool {
		leader, _ = c.leading(0)
		return leader != nil
	})
	return leader
}

// onLeader repeats a call for as long as the group is unavailable. A busy machine may change leaders at any time.
func (c *cluster) onLeader(group int, call func(context.Context, kv.DB) error) {
	c.t.Helper()
	testkit.Eventually(c.t, "an answer", func() bool {
		_, g := c.leading(group)
		if g == nil {
			return false
		}
		ctx, cancel := context.WithTimeout(c.t.Context(), testkit.Patience)
		defer cancel()
		go func() { // a leader that is paused never answers
			defer cancel()
			for _, now := c.leading(group); now == g && ctx.Err() == nil; _, now = c.leading(group) {
				time.Sleep(10 * time.Millisecond)
			}
		}()
		err := call(ctx, g.DB())
		if err != nil && !errors.Is(err, kv.ErrUnavailable) {
			c.t.Fatal(err)
		}
		return err == nil
	})
}

func write(ctx context.Context, db kv.DB, writes ...kv.Pair) error {
	return db.Update(ctx, func(kv.Tx) (kv.Changes, error) { return kv.Changes{Writes: writes}, nil })
}

func (c *cluster) put(key string, value []byte) {
	c.t.Helper()
	c.onLeader(0, func(ctx context.Context, db kv.DB) error {
		return write(ctx, db, kv.Pair{Key: []byte(key), Value: value})
	})
}

func (c *cluster) expect(key string, want []byte) {
	c.t.Helper()
	c.onLeader(0, func(ctx context.Context, db kv.DB) error {
		values, err := db.Get(ctx, []byte(key))
		if err == nil && (!bytes.Equal(values[0], want) || (values[0] == nil) != (want == nil)) {
			c.t.Errorf("%s has %d bytes that are not the %d that were saved", key, len(values[0]), len(want))
		}
		return err
	})
}

// settle waits until all three replicas are current, and have applied all that is committed by now.
func (c *cluster) settle() {
	c.t.Helper()
	c.put("settled", []byte{})
	_, leader := c.leading(0)
	since := time.Now()
	for leader == nil {
		leader = c.leader().group()
	}
	testkit.Eventually(c.t, "a new status", func() bool { return leader.status.Load().at.After(since) })
	commit := leader.status.Load().Commit
	for _, m := range c.machines {
		testkit.Eventually(c.t, "a replica to catch up", func() bool {
			own := m.group().status.Load().Members[m.group().seat()-1]
			return own.Phase == core.Current && own.Applied >= commit
		})
	}
}

// lead makes a machine the leader, by restarting the others.
func (m *machine) lead() {
	c := m.cluster
	for c.settle(); c.leader() != m; c.settle() {
		old := c.leader()
		third := c.machines[3-m.place-old.place]
		third.stop()
		old.host.Load().HandOver()
		third.start()
		testkit.Eventually(c.t, "the third to count", func() bool { return third.group().Status().Replicas[third.place].Phase == core.Current })
		old.stop()
		old.start()
	}
}

// holds reports whether a text is in any file under dir.
func holds(files vfs.FS, dir string, text []byte) bool {
	names, _ := files.List(dir)
	for _, name := range names {
		path := files.PathJoin(dir, name)
		if info, err := files.Stat(path); err != nil || name == "LOCK" { // closing that would free the lock
			continue
		} else if info.IsDir() && holds(files, path, text) || !info.IsDir() && bytes.Contains(contentOf(files, path), text) {
			return true
		}
	}
	return false
}

func contentOf(files vfs.FS, path string) []byte {
	file, err := files.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	content, _ := io.ReadAll(file)
	return content
}
