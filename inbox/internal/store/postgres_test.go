//go:build unix

package store

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"lanternpost/inbox/internal/store/postgres"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

// tapped shows its writer's bytes to a function first.
type tapped struct {
	io.Writer
	see func([]byte)
}

func (t tapped) Write(p []byte) (int, error) {
	t.see(p)
	return t.Writer.Write(p)
}

// through opens a server's database by way of a proxy. tap is called for each connection, and
// returns what sees the bytes that go up and those that come down.
func through(t *testing.T, server *pgtest.Server, tap func() (up, down func([]byte))) kv.DB {
	proxy := testkit.Serve(t, func(near *net.TCPConn) {
		far := testkit.Must(net.Dial("unix", server.Socket()))
		defer far.Close()
		up, down := tap()
		go func() {
			defer near.Close()
			_, _ = io.Copy(tapped{near, down}, far)
		}()
		_, _ = io.Copy(tapped{far, up}, near)
	})
	return testkit.Must(postgres.Open(t.Context(), "postgres://postgres@"+proxy+"/postgres?sslmode=disable&pool_max_conns=1&standby=none", [32]byte{}))
}

// deaf keeps a listening connection out of the count.
type deaf struct{ kv.DB }

func (deaf) Listen(context.Context, func([]byte)) {}

func TestABatchTakesAFixedNumberOfRoundTrips(t *testing.T) {
	t.Parallel()
	var trips atomic.Int64
	p := start(t, deaf{through(t, pgtest.Start(t), func() (up, down func([]byte)) {
		var asked atomic.Bool
		return func([]byte) { asked.Store(true) }, func([]byte) {
			if asked.Swap(false) {
				trips.Add(1)
			}
		}
	})}, roomy)
	sources := make([]*source, 200)
	for i := range sources {
		sources[i] = newSource(i)
		p.send(sources[i])
	}
	const ping = 1 // of a pooled connection that has been idle
	busy, round := sources[0], 0
	earlier := make([]Draft, rememberedKeys-remembered)
	for i := range earlier {
		earlier[i] = Draft{Stream: busy.id, Key: fmt.Sprint("earlier ", i)}
	}
	p.ReplyAll(t.Context(), earlier)
	// Half of each batch is one stream's, and the rest is spread over many.
	for _, size := range []int{2 * remembered, 20, 1000} { // the first fills the trails, and prepares the statements
		count := func(what string, most int64, call func()) {
			before := trips.Load()
			call()
			if took := trips.Load() - before; took > most+ping && size <= 1000 {
				t.Errorf("%s %d took %d round trips, and may take %d", what, size, took, most)
			}
		}
		var drafts []Draft
		for i := range size / 2 {
			round++
			other := sources[1+i%(len(sources)-1)]
			p.send(other, []byte("hello"))
			drafts = append(drafts, Draft{Stream: busy.id, Key: fmt.Sprint(round)}, Draft{Stream: other.id, Key: fmt.Sprint(round)})
		}
		const commit, everyLane = 3, kv.Lanes // one round trip of a commit is for reads that it did not expect
		count("saving", commit, func() { p.send(busy, repeated(size/2, "hello")...) })
		var page []Entry
		count("reading", 2*everyLane+commit, func() { page = p.step("desk", Step{Shard: 1}) })
		count("reading a stream's", commit+2, func() { testkit.Must(p.ReadStream(t.Context(), busy.id, Ref{}, size)) })
		count("listing the streams of", commit, func() { testkit.Must(p.Streams(t.Context(), message.StreamID{}, min(size, len(sources)))) })
		count("replying to", commit*everyLane, func() { p.ReplyAll(t.Context(), drafts) })
		count("repeating", commit*everyLane, func() { p.ReplyAll(t.Context(), drafts) })
		count("taking", 2*commit, func() { p.take(busy) })
		var alternate []Ref
		for i := 0; i < len(page); i += 2 {
			alternate = append(alternate, page[i].Ref())
		}
		count("acknowledging every other of", 2*everyLane+2*commit, func() { p.step("desk", Step{Ack: alternate}) })
		count("reading the rest of", 2*everyLane+commit+2, func() { p.step("desk", Step{}) })
		count("deleting", (2+commit)*everyLane+2*commit, func() { p.step("desk", Step{Ack: ackOf(page...), Delete: true}) })
		p.trimAll()
		p.send(busy, repeated(size, "hello")...)
		p.ReplyAll(t.Context(), drafts)
		p.take(busy)
		count("deleting a stream's", 4*commit+1, func() { testkit.Must(0, p.DeleteStream(t.Context(), busy.id, false)) })
	}
}

// A process hangs with its turn in each state that a server's own timeouts miss, and in one that they cover.
func TestAHungProcessLosesItsTurn(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	quiet := func([]byte) {}
	healthy := start(t, through(t, server, func() (up, down func([]byte)) { return quiet, quiet }), roomy)
	s := newSource(0)
	healthy.send(s)
	large := make([][]byte, 200_000)
	for i := range large {
		large[i] = fmt.Append(nil, "z", i)
	}
	stored := []kv.Pair{{Key: []byte("z"), Value: make([]byte, 8<<20)}}
	testkit.Must(0, healthy.shards[0].db.Update(t.Context(), kv.Turn{Lane: 1}, nil, func(kv.Tx) (kv.Changes, error) { return kv.Changes{Writes: stored}, nil }))

	var states sync.WaitGroup
	for lane, expect := range [][][]byte{nil, large, {stored[0].Key}} { // idle, in mid-request, and in mid-answer
		states.Go(func() {
			var passed atomic.Int64
			hung, released := make(chan struct{}), make(chan struct{})
			hang := sync.OnceFunc(func() { close(hung) })
			stall := func(p []byte) {
				if passed.Add(int64(len(p))) > 500_000 {
					hang()
					<-released
				}
			}
			db := through(t, server, func() (up, down func([]byte)) { return stall, stall })
			defer db.Close()
			failed := make(chan error)
			go func() {
				failed <- db.Update(t.Context(), kv.Turn{Lane: lane}, expect, func(kv.Tx) (kv.Changes, error) {
					if expect == nil {
						stall(make([]byte, 1<<20))
					}
					return kv.Changes{}, nil
				})
			}()
			<-hung
			if outcome, err := healthy.Append(t.Context(), newSource(kv.Lanes+lane).batch([]byte("hello"))); err != nil || outcome.Saved.Number != 1 {
				t.Errorf("in state %d another process got %+v, %v", lane, outcome, err)
			}
			close(released)
			if err := <-failed; err == nil && expect == nil {
				t.Error("a process committed after it had lost its turn")
			}
		})
	}
	states.Wait()
}

// Processes save to one lane at once, and each stream's messages come through two of them, while a service reads.
func TestProcessesThatShareATurnSaveEachMessageOnce(t *testing.T) {
	t.Parallel()
	url := pgtest.URL("postgres", pgtest.Start(t)) + "&standby=none"
	const processes, streams, each = 4, 6, 25
	all := make([]process, processes)
	for i := range all {
		all[i] = start(t, testkit.Must(postgres.Open(t.Context(), url, [32]byte{})), roomy)
	}
	var senders sync.WaitGroup
	for twin := range 2 * streams {
		senders.Go(func() {
			s := newSource(twin / 2 * kv.Lanes)
			for number := range uint64(each) {
				if outcome := all[twin%processes].send(s, []byte("hello")); outcome.Saved.Number != number+1 {
					t.Errorf("message %d gave %+v", number+1, outcome)
				}
			}
		})
	}
	last := map[message.StreamID]uint64{}
	read := func() (count int) {
		entries := all[0].consume("desk")
		for _, entry := range entries {
			if last[entry.Stream]++; entry.Number != last[entry.Stream] {
				t.Fatalf("message %d came in place of %d", entry.Number, last[entry.Stream])
			}
		}
		return len(entries)
	}
	count := 0
	testkit.Eventually(t, "every message to be read", func() bool { count += read(); return count >= streams*each })
	senders.Wait()
	read()
	all[0].trimAll()
	if status := all[0].status(); status.Bytes != status.Remembered {
		t.Errorf("the status is %+v", status)
	}
}
