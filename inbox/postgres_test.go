//go:build unix

package inbox

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/inbox/internal/store/postgres"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/pgtest"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func inPostgres(address string) func() (kv.DB, error) {
	return func() (kv.DB, error) { return postgres.Open(context.Background(), address) }
}

func TestPostgres(t *testing.T) {
	t.Parallel()
	server, count := pgtest.Start(t), 0
	runSuite(t, func() func() (kv.DB, error) {
		count++
		name := fmt.Sprint("inbox", count)
		server.SQL("create database " + name)
		return inPostgres(pgtest.URL(name, server))
	})
}

// Three inboxes serve one destination. One of them dies, and then the primary with its disk.
func TestPrimaryDestroyed(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	standby := primary.Standby()
	open := inPostgres(pgtest.URL("postgres", primary, standby))
	rigs := []*rig{newRig(t, open, Config{}), newRig(t, open, Config{}), newRig(t, open, Config{})}

	// A follower on one hears of a message that another saved.
	followed := make(chan []Message)
	go func() { followed <- must(rigs[0].Wait(rigs[0].ctx, 0, 0)) }()
	check(rigs[1].send(rigs[1].source(), "across"))
	check(rigs[2].Delete(rigs[2].ctx, (<-followed)[0].Cursor))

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
	direct := pgtest.URL("postgres", server)
	var silenced atomic.Bool
	proxy := testkit.Serve(t, func(near *net.TCPConn) {
		later, far := silenced.Load(), must(net.Dial("unix", server.Socket()))
		pass := func([]byte) bool { return later || !silenced.Load() }
		go pump(near, far, pass)
		pump(far, near, pass)
	})
	r, other := newRig(t, inPostgres("postgres://postgres@"+proxy+"/postgres?sslmode=disable"), Config{}), newRig(t, inPostgres(direct), Config{})
	source := r.source()
	check(r.send(source, "one"))

	paused, locked := must(inPostgres(direct)()), make(chan struct{})
	t.Cleanup(func() { paused.Close() })
	go func() {
		_ = paused.Update(t.Context(), nil, func(kv.Tx) error {
			close(locked)
			<-t.Context().Done()
			return nil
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
	r := newRig(t, inPostgres(pgtest.URL("postgres", primary, standby)), Config{})
	source := r.source()
	check(r.send(source, "one"))
	awaitsStandby := func() bool {
		return primary.SQL("select count(*) from pg_stat_activity where wait_event = 'SyncRep'") != "0"
	}
	unreplicated := func() bool {
		return primary.SQL(`select count(*) from lanternpost_data where position('unreplicated'::bytea in value) > 0`) == "1"
	}

	standby.Stop()
	delivery := must(source.Send(r.ctx, []byte("unreplicated")))
	for !unreplicated() { // a sweep's commit may be the one that waits first
		r.eventually("a commit waits for the standby", awaitsStandby)
		primary.Stop()
		primary.Resume()
	}
	brief, cancel := context.WithTimeout(r.ctx, 2*time.Second)
	defer cancel()
	if messages, err := r.Read(brief, 0, 0); err == nil {
		t.Fatalf("the service read %d messages while there was no standby", len(messages))
	}
	r.wantError(delivery.Wait(brief), message.ErrUnknown)

	primary.Destroy()
	standby.Resume()
	standby.Promote()
	check(delivery.Wait(r.ctx))
	r.wantTexts("one", "unreplicated")
}

// PostgreSQL answers a cancelled wait for the standby with success, and only a warning.
func TestACancelledWaitForTheStandbyIsNoCommit(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	standby := server.Standby()
	db := must(inPostgres(pgtest.URL("postgres", server) + "&client_min_messages=error")())
	defer db.Close()
	standby.Stop()
	saved := make(chan error, 1)
	go func() { saved <- db.Update(t.Context(), nil, func(kv.Tx) error { return nil }) }()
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
	c := Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", API: testkit.ServerAddress(), Postgres: "postgres://postgres@" + proxy + "/postgres?sslmode=disable"}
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
