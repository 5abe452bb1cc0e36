//go:build unix

package inbox

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lanternpost/inbox/internal/store/postgres"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

func inPostgres(address string) func() (kv.DB, error) {
	return func() (kv.DB, error) { return postgres.Open(context.Background(), address, [32]byte{1}) }
}

// alone lets a URL's server do without a standby.
const alone = "&standby=none"

func TestPostgres(t *testing.T) {
	t.Parallel()
	server, count := pgtest.Start(t), 0
	runSuite(t, func() func() (kv.DB, error) {
		count++
		name := fmt.Sprint("inbox", count)
		server.SQL("create database " + name)
		return inPostgres(pgtest.URL(name, server) + alone)
	})
}

// Three inboxes share two databases. One inbox dies, and then a primary with its disk.
func TestOneOfSeveralPrimariesDestroyed(t *testing.T) {
	t.Parallel()
	first, primary := pgtest.Start(t), pgtest.Start(t)
	standby := primary.Standby()
	open := spreadOver(inPostgres(pgtest.URL("postgres", first)+alone), inPostgres(pgtest.URL("postgres", primary, standby)+alone))
	destroyUnderLoad(t, open, primary, standby)
}

// Three inboxes serve one destination. One of them dies, and then the primary with its disk.
func TestPrimaryDestroyed(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	standby := primary.Standby()
	open := inPostgres(pgtest.URL("postgres", primary, standby) + alone) // as the standby will be
	destroyUnderLoad(t, open, primary, standby)
}

func destroyUnderLoad(t *testing.T, open func() (kv.DB, error), primary, standby *pgtest.Server) {
	rigs := []*rig{newRig(t, open, Config{}), newRig(t, open, Config{}), newRig(t, open, Config{})}

	// A follower on one hears of a message that another saved.
	followed := make(chan []Message)
	go func() { followed <- must(rigs[0].Next(rigs[0].ctx, "service", Step{Wait: time.Hour})) }()
	check(rigs[1].send(rigs[1].source(), "across"))
	check(rigs[2].Delete(rigs[2].ctx, (<-followed)[0].Ref))

	var turn atomic.Uint32
	anyInbox := func(ctx context.Context) (net.Conn, error) { return rigs[turn.Add(1)%3].dial(ctx) }
	faults := []func(){rigs[2].restart, func() {
		primary.Destroy()
		standby.Promote()
	}}
	crowd(t, rigs[0], anyInbox, len(faults), func() {
		faults[0]()
		faults = faults[1:]
	})
}

// The database's machine goes silent without closing a connection, and then
// another answers at its address. Meanwhile an inbox is paused with the writers' lock.
func TestSilentDatabaseAndPausedWriter(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	direct := pgtest.URL("postgres", server) + alone
	var silenced atomic.Bool
	proxy := testkit.Serve(t, func(near *net.TCPConn) {
		later, far := silenced.Load(), must(net.Dial("unix", server.Socket()))
		pass := func([]byte) bool { return later || !silenced.Load() }
		go pump(near, far, pass)
		pump(far, near, pass)
	})
	r, other := newRig(t, inPostgres("postgres://postgres@"+proxy+"/postgres?sslmode=disable"+alone), Config{}), newRig(t, inPostgres(direct), Config{})
	source := r.source()
	check(r.send(source, "one"))

	paused, locked := must(inPostgres(direct)()), make(chan struct{})
	t.Cleanup(func() { paused.Close() })
	go func() {
		_ = paused.Update(t.Context(), kv.Turn{All: true}, nil, func(kv.Tx) (kv.Changes, error) {
			close(locked)
			<-t.Context().Done()
			return kv.Changes{}, nil
		})
	}()
	<-locked
	silenced.Store(true)
	check(r.send(source, "two"))
	must(other.Reply(r.ctx, source.State().ID(), []byte("from the other inbox"), ""))
	must(source.Receive(r.ctx))
	r.wantTexts("one", "two")
}

// A restarted primary shows a commit that its standby never got. The retry finds
// the message there, and must not get a receipt for that.
func TestNoReceiptWithoutTheStandby(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	standby := primary.Standby()
	r := newRig(t, inPostgres(pgtest.URL("postgres", primary, standby)+alone), Config{})
	source := r.source()
	check(r.send(source, "one"))
	awaitsStandby := func() bool {
		return primary.SQL("select count(*) from pg_stat_activity where wait_event = 'SyncRep'") != "0"
	}
	unreplicated := func() bool {
		return primary.SQL(`select count(*) from lanternpost_data where get_byte(key, 0) = ascii('d')`) == "2" // entries of the log
	}

	standby.Stop()
	delivery := must(source.Send(r.ctx, []byte("unreplicated")))
	for restarted := false; !restarted || !unreplicated(); restarted = true { // a sweep's commit may be the one that waits first
		r.eventually("a commit waits for the standby", awaitsStandby)
		primary.Stop()
		primary.Resume()
	}
	brief, cancel := context.WithTimeout(r.ctx, 2*time.Second)
	defer cancel()
	if messages, err := r.Next(brief, "service", Step{}); err == nil {
		t.Fatalf("the service read %d messages while there was no standby", len(messages))
	}
	r.wantError(delivery.Wait(brief), message.ErrUnknown)

	primary.Destroy()
	standby.Resume()
	standby.Promote()
	check(delivery.Wait(r.ctx))
	r.wantTexts("one", "unreplicated")
}

func commitNothing(t *testing.T, db kv.DB) error {
	return db.Update(t.Context(), kv.Turn{}, nil, func(kv.Tx) (kv.Changes, error) { return kv.Changes{}, nil })
}

// PostgreSQL answers a cancelled wait for the standby with success, and only a warning.
func TestACancelledWaitForTheStandbyIsNoCommit(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	standby := server.Standby()
	db := must(inPostgres(pgtest.URL("postgres", server, standby) + "&client_min_messages=error")())
	defer db.Close()
	standby.Stop()
	saved := make(chan error, 1)
	go func() { saved <- commitNothing(t, db) }()
	testkit.Eventually(t, "a commit to wait for the standby", func() bool {
		return server.SQL("select pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep'") != ""
	})
	if <-saved == nil {
		t.Error("a commit that no standby has counted as durable")
	}
}

func TestAServerThatDoesNotSyncIsRefused(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	server.SQL("alter system set fsync = off")
	server.Stop()
	server.Resume()
	if _, err := inPostgres(pgtest.URL("postgres", server))(); err == nil || !strings.Contains(err.Error(), "fsync") {
		t.Errorf("opening gave %v", err)
	}
}

// The database is down, and then cuts each connection after ever more of its answers.
func TestRunWaitsForTheDatabase(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	var attempts atomic.Int32
	proxy := testkit.Serve(t, func(near *net.TCPConn) {
		answers, far := attempts.Add(1)-1, must(net.Dial("unix", server.Socket()))
		go pump(near, far, func([]byte) bool {
			if answers--; answers < 0 && attempts.Load() < 12 {
				near.Close()
			}
			return true
		})
		pump(far, near, func([]byte) bool { return true })
	})
	c := Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", API: testkit.ServerAddress(), Postgres: "postgres://postgres@" + proxy + "/postgres?sslmode=disable" + alone}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, c) }()
	testkit.Eventually(t, "the inbox to answer", func() bool {
		remote, err := Connect(c)
		if err == nil {
			defer remote.Close()
			_, err = remote.Status(ctx)
		}
		return err == nil || len(ended) > 0
	})
	stop()
	if err := <-ended; err != nil {
		t.Fatal(err)
	}

	c.Postgres = pgtest.URL("misspelt", server)
	if err := Run(testkit.Context(t), c); err == nil || errors.Is(err, kv.ErrUnavailable) {
		t.Errorf("a wrong database gave %v", err)
	}
}

func TestAServerWithoutAStandbyIsRefused(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	c := Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", API: "127.0.0.1:0", Postgres: pgtest.URL("postgres", primary)}
	if err := Run(testkit.Context(t), c); err == nil || !strings.Contains(err.Error(), "standby=none") {
		t.Fatalf("starting gave %v", err)
	}

	// The setting is also dropped under a running inbox.
	r := newRig(t, inPostgres(pgtest.URL("postgres", primary, primary.Standby())), Config{})
	source := r.source()
	check(r.send(source, "one"))
	primary.SQL("alter system reset synchronous_standby_names")
	primary.SQL("select pg_reload_conf()")
	r.eventually("nothing more is acknowledged", func() bool {
		_, err := r.Status(r.ctx)
		return err != nil && strings.Contains(err.Error(), "no synchronous standby")
	})
}

// backUp copies a database's rows, and returns what loads them again under running
// inboxes, whose connections it leaves open.
func backUp(server *pgtest.Server) (restore func()) {
	backup := fmt.Sprint("backup", rand.Uint64())
	server.SQL("create table " + backup + " as select * from lanternpost_data")
	return func() {
		server.SQL("lock table lanternpost_data; delete from lanternpost_data; insert into lanternpost_data select * from " + backup)
	}
}

func TestRestoresInAnyOrderOnPostgres(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	r := newRig(t, inPostgres(pgtest.URL("postgres", server)+alone), Config{})
	snapshot := func() (restore func()) {
		load := backUp(server)
		return func() {
			check(r.Close())
			load()
			r.start()
		}
	}
	wipe := func() {
		check(r.Close())
		server.SQL("drop table lanternpost_data")
		r.start()
	}
	for seed := range max(*restoreSeeds/10, 1) {
		wipe()
		playRestores(r, seed, snapshot, wipe)
	}
}

func TestRestoresUnderRunningInboxes(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	open := inPostgres(pgtest.URL("postgres", server) + alone)
	p, q := newRig(t, open, Config{}), newRig(t, open, Config{})

	t.Run("a service that reads at one skips nothing that the other saves", func(t *testing.T) {
		for _, slowBy := range []time.Duration{0, time.Hour} {
			q.wrongBy.Store(int64(-slowBy))
			check(errors.Join(p.send(p.source(), "p"), q.send(q.source(), "q"), p.Skip(p.ctx, "service", All)))
			restore := backUp(server)
			check(p.send(p.source(), "1", "2", "3", "4", "5"))
			seen := Refs(must(p.Next(p.ctx, "service", Step{})))
			must(p.Next(p.ctx, "service", Step{Ack: seen[:3]}))
			restore()
			check(q.send(q.source(), "a", "b", "c", "d", "e", "f", "g", "h"))
			got := ""
			for _, m := range must(p.Next(p.ctx, "service", Step{Ack: seen[3:], Delete: true})) {
				got += string(m.Body)
			}
			if got != "abcdefgh" {
				t.Errorf("with a clock slow by %v, the service read %q", slowBy, got)
			}
		}
	})
	t.Run("each event reaches both", func(t *testing.T) {
		nextOfP, nextOfQ := eventsOf(t, p.Events(p.ctx)), eventsOf(t, q.Events(q.ctx))
		for range 2 {
			want := Event{Kind: Connected, Stream: p.source().State().ID()}
			if first, second := nextOfP(want.Stream), nextOfQ(want.Stream); first != want || second != want {
				t.Errorf("got %v and %v", first, second)
			}
		}
	})
	t.Run("a connected source skips no reply", func(t *testing.T) {
		source, unread := p.source(), p.source()
		check(errors.Join(p.send(source, "ask"), p.send(unread, "ask")))
		restore := backUp(server)
		answer := func(texts ...string) {
			for _, text := range texts {
				must(p.Reply(p.ctx, source.State().ID(), []byte(text), ""))
				must(p.Reply(p.ctx, unread.State().ID(), []byte(text), ""))
			}
		}
		answer("lost 1", "lost 2")
		must(source.Receive(p.ctx))
		must(source.Receive(p.ctx))
		first := p.session(unread)
		p.eventually("the other source has been sent both", func() bool {
			first.mu.Lock()
			defer first.mu.Unlock()
			return first.out.sent.Number == 2
		})
		restore()
		answer("new 1", "new 2", "new 3")
		_, err := source.Receive(p.ctx)
		p.wantError(err, message.ErrLost)
		if taken := p.summary(source.State().ID()).RepliesTaken; taken != 0 {
			t.Errorf("%d replies count as taken", taken)
		}
		if got := must(p.resume(stored(source)).Receive(p.ctx)); string(got.Body) != "new 1" {
			t.Errorf("after the loss the source got %q", got.Body)
		}
		// One that had taken none of the lost replies is told that nothing of its own is gone, and gets all of the new ones.
		if loss, told := errors.AsType[*message.LossError](p.send(unread, "ask again")); !told || *loss != (message.LossError{}) {
			t.Errorf("the other source was told %v", loss)
		}
		unread = p.resume(stored(unread))
		for _, want := range []string{"new 1", "new 2", "new 3"} {
			if got := must(unread.Receive(p.ctx)); string(got.Body) != want {
				t.Errorf("got %q, want %q", got.Body, want)
			}
		}
	})
	t.Run("a connected source hears of a lost attachment", func(t *testing.T) {
		source := p.source()
		check(p.send(source, "one"))
		restore := backUp(server)
		check(source.Attach(p.ctx, file("a.pdf", noise(100), "")))
		restore()
		p.wantError(p.send(source, "two"), message.ErrLost)
	})
	t.Run("an empty database is used again", func(t *testing.T) {
		source := p.source()
		check(p.send(source, "one"))
		server.SQL("drop table lanternpost_data")
		check(p.send(p.source(), "afresh"))
		_, err := source.Receive(p.ctx)
		p.wantError(err, message.ErrLost)
		p.wantTexts("afresh")
	})
}

func TestTheDatabaseHoldsNoTextAndNoKey(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	standby := primary.Standby()
	dir, url := t.TempDir(), pgtest.URL("postgres", primary, standby)
	must(Init(dir, InitOptions{Address: "127.0.0.1:7400", Postgres: url}))
	c := must(LoadConfig(filepath.Join(dir, ConfigFile)))
	asConfigured := func() (kv.DB, error) {
		identity, _, err := c.identity()
		check(err)
		return must(openDatabases(t.Context(), c, identity))[0], nil
	}
	r := newRig(t, asConfigured, Config{})
	source, secret := r.source(), "the minutes of the meeting"
	check(errors.Join(r.send(source, secret), source.Attach(r.ctx, file(secret, []byte(secret), ""))))
	must(r.Reply(r.ctx, source.State().ID(), []byte(secret), secret))
	primary.SQL("create table control as select 'in the clear'; checkpoint")
	key, digest := must(c.storeKey(must(keys.Load(filepath.Join(dir, keyFile))))), sha256.Sum256([]byte(secret))
	for _, server := range []*pgtest.Server{primary, standby} {
		if len(server.FilesWith("", []byte("in the clear"))) == 0 {
			t.Fatal("the search finds nothing at all")
		}
		if files := server.FilesWith("", []byte(secret), key[:], digest[:16]); len(files) > 0 {
			t.Errorf("the text, its digest or the key is in %v", files)
		}
	}

	for range 2 {
		must(RotateKey(dir))
		r.restart()
		r.wantTexts(secret, "")
	}
	if _, err := Open(t.Context(), Config{Dir: t.TempDir(), Postgres: url}); err == nil || errors.Is(err, kv.ErrUnavailable) || !strings.Contains(err.Error(), "store.key") {
		t.Errorf("another inbox's key gave %v", err)
	}
}

// When synchronous_standby_names is emptied, PostgreSQL releases every commit that waits for a
// standby, with success and no warning. Failover tools empty it when they lose the standby.
func TestAWaitThatEndsWithTheSettingIsNoCommit(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	standby := server.Standby()
	db := must(inPostgres(pgtest.URL("postgres", server, standby))())
	defer db.Close()
	check(commitNothing(t, db))
	standby.Stop()
	saved := make(chan error, 1)
	go func() { saved <- commitNothing(t, db) }()
	testkit.Eventually(t, "a commit to wait for the standby", func() bool {
		return server.SQL("select count(*) from pg_stat_activity where wait_event = 'SyncRep'") != "0"
	})
	server.SQL("alter system set synchronous_standby_names = ''")
	server.SQL("select pg_reload_conf()")
	if <-saved == nil {
		t.Error("a commit that no standby has counted as durable")
	}
}

// Sessions show a new synchronous_standby_names at once, but commits wait only once the checkpointer has read it.
func TestNoCommitCountsBeforeTheServerHeedsItsStandby(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	standby := server.Standby()
	server.SQL("create role plain login; grant all on schema public to plain")
	server.SQL("alter system reset synchronous_standby_names")
	server.Stop()
	server.Resume()
	pause := func(s *pgtest.Server, kind string) (resume func()) {
		var pid int
		testkit.Eventually(t, "the "+kind+" to run", func() bool {
			pid, _ = strconv.Atoi(s.SQL("select pid from pg_stat_activity where backend_type = '" + kind + "'"))
			return pid != 0 && server.SQL("select count(*) from pg_stat_replication where state = 'streaming'") == "1"
		})
		check(syscall.Kill(pid, syscall.SIGSTOP))
		return sync.OnceFunc(func() { check(syscall.Kill(pid, syscall.SIGCONT)) })
	}
	resumeStandby, resumeCheckpointer := pause(standby, "walreceiver"), pause(server, "checkpointer")
	defer resumeStandby()
	defer resumeCheckpointer()
	server.SQL("alter system set synchronous_standby_names = 'walreceiver'")
	server.SQL("select pg_reload_conf()")
	testkit.Eventually(t, "the setting to show", func() bool { return server.SQL("show synchronous_standby_names") == "walreceiver" })

	db := must(inPostgres(strings.Replace(pgtest.URL("postgres", server, standby), "user=postgres", "user=plain", 1))())
	defer db.Close()
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if db.Update(brief, kv.Turn{}, nil, func(kv.Tx) (kv.Changes, error) { return kv.Changes{}, nil }) == nil {
		t.Error("a commit that no standby has counted as durable")
	}
	resumeCheckpointer()
	resumeStandby()
	check(commitNothing(t, db))
}

func TestTheSettingsThatCountAreThoseAtTheCommit(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db := must(inPostgres(pgtest.URL("postgres", server) + alone)())
	defer db.Close()
	commitAfter := func(name, value string) error {
		return db.Update(t.Context(), kv.Turn{}, nil, func(kv.Tx) (kv.Changes, error) {
			server.SQL("alter system set " + name + " = " + value)
			server.SQL("select pg_reload_conf()")
			testkit.Eventually(t, "the setting to change", func() bool { return server.SQL("show "+name) == value })
			return kv.Changes{}, nil
		})
	}
	if err := commitAfter("log_checkpoints", "off"); err != nil {
		t.Errorf("a harmless change gave %v", err)
	}
	if err := commitAfter("fsync", "off"); err == nil || errors.Is(err, kv.ErrUnavailable) {
		t.Errorf("turning fsync off gave %v", err)
	}
}
