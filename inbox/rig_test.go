package inbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/machine/machinetest"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// rig is an inbox on loopback that a test can restart, and whose clock it can move.
type rig struct {
	*Inbox
	t        testing.TB
	ctx      context.Context
	config   Config
	identity *keys.Identity
	open     func() (kv.DB, error)
	db       kv.DB
	cluster  machinetest.Cluster
	machines []*Inbox     // its own, and then any that hold its replicas
	passed   atomic.Int64 // time that has really gone by, beside the test's own
	wrongBy  atomic.Int64 // the error of the machine's clock
	address  atomic.Value
	// prekey is what sources know, if anything. It is stale after a restart.
	prekey      atomic.Pointer[[]byte]
	amongOthers bool // it takes itself for one of several processes
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func onDisk(disk vfs.FS) func() (kv.DB, error) {
	return func() (kv.DB, error) {
		return embedded.Open(roomy{disk, 1 << 40}, "store", embedded.MaxMemory, must(Config{Dir: "."}.complete()).Logger)
	}
}

// spread stands for several databases where a test has room for one.
type spread struct {
	kv.DB // the first
	all   []kv.DB
}

func spreadOver(opens ...func() (kv.DB, error)) func() (kv.DB, error) {
	return func() (kv.DB, error) {
		var all []kv.DB
		for _, open := range opens {
			all = append(all, must(open()))
		}
		return spread{all[0], all}, nil
	}
}

// roomy gives a disk in memory a size.
type roomy struct {
	vfs.FS
	free uint64
}

func (r roomy) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: r.free}, nil
}

func newRig(t testing.TB, open func() (kv.DB, error), c Config) *rig {
	return newRigAt(t, open, c, 0)
}

// newRigAt starts an inbox at another time than now.
func newRigAt(t testing.TB, open func() (kv.DB, error), c Config, shift time.Duration) *rig {
	r := unstartedRig(t, open, c)
	r.passed.Store(int64(shift))
	r.start()
	return r
}

func unstartedRig(t testing.TB, open func() (kv.DB, error), c Config) *rig {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return &rig{t: t, ctx: ctx, config: c, open: open, identity: keys.FromSeed([32]byte{1})}
}

// booted is when every rig's machine started.
var booted = time.Now()

func (r *rig) start() {
	r.config.Dir = cmp.Or(r.config.Dir, ".")
	system := store.SystemClocks()
	clocks := store.Clocks{
		Now:    func() time.Time { return system.Now().Add(time.Duration(r.passed.Load() + r.wrongBy.Load())) },
		Uptime: func() time.Duration { return system.Uptime() + time.Duration(r.passed.Load()) },
		Boot:   func() store.Boot { return store.Boot{Up: time.Since(booted) + time.Duration(r.passed.Load())} },
	}
	for _, in := range r.machines[min(1, len(r.machines)):] {
		check(in.Close())
	}
	r.db, r.machines = must(r.open()), nil
	for _, on := range r.engines() {
		in := must(start(r.ctx, must(r.config.complete()), r.identity, on, clocks))
		r.machines = append(r.machines, in)
		r.t.Cleanup(func() { check(in.Close()) })
	}
	for _, in := range r.machines {
		r.eventually("leaders", func() bool { return in.replicas == nil || in.store.Announce(r.ctx, "") == nil })
	}
	in := r.machines[0]
	if r.amongOthers {
		in.server.Alone = false
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	r.Inbox = in
	r.address.Store(listener.Addr().String())
	var serving sync.WaitGroup
	serving.Go(func() { _ = in.Serve(listener) })
	r.t.Cleanup(func() {
		check(in.Close())
		serving.Wait()
	})
}

func (r *rig) databases() []kv.DB {
	if several, ok := r.db.(spread); ok {
		return several.all
	}
	return []kv.DB{r.db}
}

func (r *rig) restart() {
	check(r.Close())
	r.start()
}

// pass lets time go by, and the inbox sweep.
func (r *rig) pass(d time.Duration) {
	r.passed.Add(int64(d))
	r.cluster.Calm.Store(true)
	defer r.cluster.Calm.Store(false)
	for _, in := range r.machines {
		must(in.store.Sweep(r.ctx))
	}
}

func (r *rig) dial(ctx context.Context) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", r.address.Load().(string))
}

func (r *rig) newState() message.State {
	return message.NewState(message.Address{Key: r.identity.ID(), HostPort: "inbox.test:1"}, time.Now())
}

func (r *rig) publishPrekey() {
	conn := must(r.dial(r.ctx))
	defer conn.Close()
	r.prekey.Store(new(must(message.FetchPrekey(conn, time.Now()))))
}

func (r *rig) resumeVia(state message.State, dial message.Dial) *message.Stream {
	stream := message.OpenAt(r.ctx, state, message.Route{
		Dial: func(ctx context.Context, _ string) (net.Conn, error) { return dial(ctx) },
		Listed: func(context.Context) (listed [][]byte, _ time.Time, _ error) {
			if prekey := r.prekey.Load(); prekey != nil {
				listed = append(listed, *prekey)
			}
			return listed, time.Now(), nil
		},
	})
	r.t.Cleanup(func() { stream.Close() })
	return stream
}

func (r *rig) resume(state message.State) *message.Stream { return r.resumeVia(state, r.dial) }
func (r *rig) source() *message.Stream                    { return r.resume(r.newState()) }

// send pipelines texts, and returns the outcome of the first that is not saved.
func (r *rig) send(stream *message.Stream, texts ...string) error {
	for _, text := range texts {
		if _, err := stream.Send(r.ctx, []byte(text)); err != nil {
			return cmp.Or(stream.Close(), err)
		}
	}
	return stream.Flush(r.ctx)
}

// all returns the messages in the order of their places. It stores nothing unless a shard may have several pages.
func (r *rig) all() (messages []Message) {
	name, acknowledged := fmt.Sprint("rig-", rand.Uint64()), false
	for shard := range r.databases() {
		for step := (Step{Shard: shard + 1}); ; acknowledged = true {
			page, size := must(r.Next(r.ctx, name, step)), 0
			for _, m := range page {
				size += len(m.Body) + frameCost
			}
			if messages, step.Ack = append(messages, page...), Refs(page); len(page) < MaxPage && size < kv.ScanBytes/2 {
				break
			}
		}
	}
	if acknowledged {
		check(r.DropConsumer(r.ctx, name))
	}
	slices.SortFunc(messages, func(a, b Message) int { return cmp.Compare(a.Ref.Place(), b.Ref.Place()) })
	return messages
}

// deleteAll deletes messages as a service would that has acted on them.
func (r *rig) deleteAll(messages ...Message) {
	for part := range slices.Chunk(messages, MaxPage) {
		must(r.Next(r.ctx, "rig", Step{Ack: Refs(part), Delete: true, Limit: 1}))
	}
}

// stored returns a stream's state as its application would find it after a crash.
func stored(stream *message.Stream) message.State {
	return must(message.ParseState(stream.State().Text()))
}

func (r *rig) summary(id StreamID) Stream {
	streams := must(r.Streams(r.ctx, StreamID{}, 0))
	return streams[slices.IndexFunc(streams, func(s Stream) bool { return s.ID == id })]
}

// session returns a source's latest connection, or nil.
func (r *rig) session(source *message.Stream) (latest *session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.sessions[source.State().ID()] {
		latest = s
	}
	return latest
}

// rows returns all that the databases hold.
func (r *rig) rows() (rows []kv.Pair) {
	for _, db := range r.databases() {
		for table := byte('A'); table <= 'z'; table++ {
			for from := []byte{table}; ; from = append(slices.Clone(rows[len(rows)-1].Key), 0) {
				page := must(db.Scan(r.ctx, from, []byte{table + 1}, 1000))
				if len(page) == 0 {
					break
				}
				rows = append(rows, page...)
			}
		}
	}
	return rows
}

func (r *rig) wantTexts(want ...string) {
	r.t.Helper()
	var got []string
	// Shards have no common order, but each keeps that of want.
	inOrder, passed := true, map[int]int{}
	for _, m := range r.all() {
		shard := store.DatabaseOf(m.Stream, len(r.databases()))
		i := slices.Index(want[passed[shard]:], string(m.Body))
		got, inOrder, passed[shard] = append(got, string(m.Body)), inOrder && i >= 0, passed[shard]+i+1
	}
	if !inOrder || !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		r.t.Fatalf("the inbox holds %.40q, want %.40q", got, want)
	}
}

func (r *rig) wantError(got error, want ...error) {
	r.t.Helper()
	for _, target := range want {
		if !errors.Is(got, target) {
			r.t.Fatalf("got %v, want %v", got, want)
		}
	}
}

func (r *rig) wantEmpty() {
	r.t.Helper()
	r.wantTexts()
	if status := must(r.Status(r.ctx)); status.Bytes != status.Remembered {
		r.t.Fatalf("an empty inbox counts %d bytes, beside what it remembers", status.Bytes-status.Remembered)
	}
}

func (r *rig) eventually(what string, done func() bool) {
	r.t.Helper()
	for !done() {
		if time.Sleep(2 * time.Millisecond); r.ctx.Err() != nil {
			r.t.Fatal("never: " + what)
		}
	}
}

// exit is a circuit whose exit can meddle with what passes.
type exit struct {
	net.Conn
	down func(p []byte) error // sees, and may change or refuse, what the inbox sent
	up   func(p []byte) error
}

func (e exit) Read(p []byte) (int, error) {
	n, err := e.Conn.Read(p)
	if err == nil && e.down != nil {
		if err := e.down(p[:n]); err != nil {
			return 0, err
		}
	}
	return n, err
}

func (e exit) Write(p []byte) (int, error) {
	if e.up != nil {
		if err := e.up(p); err != nil {
			_, _ = e.Conn.Write(p[:len(p)/2])
			e.Close()
			return 0, err
		}
	}
	return e.Conn.Write(p)
}

func (r *rig) via(down, up func([]byte) error) message.Dial {
	return func(ctx context.Context) (net.Conn, error) {
		conn, err := r.dial(ctx)
		return exit{conn, down, up}, err
	}
}

var errCut = errors.New("the circuit broke")
