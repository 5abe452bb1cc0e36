//go:build unix

package postgres

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

// line leads to a server over TCP. While it is silent, it passes nothing and closes nothing.
type line struct {
	address   string
	silent    atomic.Bool
	swallowed atomic.Int32
}

type lineEnd struct {
	io.Writer
	*line
}

func (e lineEnd) Write(p []byte) (int, error) {
	if e.silent.Load() {
		e.swallowed.Add(1)
		return len(p), nil
	}
	return e.Writer.Write(p)
}

func lineTo(t *testing.T, server *pgtest.Server) *line {
	l := &line{}
	l.address = testkit.Serve(t, func(near *net.TCPConn) {
		far, err := net.Dial("unix", server.Socket())
		if err != nil {
			_, _ = io.Copy(io.Discard, near)
			return
		}
		defer far.Close()
		go func() {
			if _, _ = io.Copy(lineEnd{near, l}, far); !l.silent.Load() {
				near.Close()
			}
		}()
		_, _ = io.Copy(lineEnd{far, l}, near)
	})
	return l
}

func urlOf(options string, addresses ...string) string {
	return "postgres://postgres@" + strings.Join(addresses, ",") + "/postgres?" + options
}

func openURL(t *testing.T, url string) *DB {
	db := testkit.Must(Open(testkit.Context(t), url, [32]byte{1}))
	t.Cleanup(func() { db.Close() })
	return db
}

// writeWithin gives a commit only so long, as the store does.
func writeWithin(t *testing.T, limit time.Duration, db *DB, changes kv.Changes) error {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	return db.Update(ctx, kv.Turn{}, nil, func(kv.Tx) (kv.Changes, error) { return changes, nil })
}

func TestANewPrimaryIsFoundPastSilentAddressesAndHungReads(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	standby := primary.Standby()
	old, promoted := lineTo(t, primary), lineTo(t, standby)
	const readers = 4
	db := openURL(t, urlOf("standby=none&pool_max_conns=4", old.address, old.address, old.address, promoted.address))
	write(t, db, row(1, 0))
	var reading sync.WaitGroup
	for range readers { // so that the pool is full of connections
		reading.Go(func() { testkit.Must(db.pool.Exec(t.Context(), "select pg_sleep(0.1)")) })
	}
	reading.Wait()

	old.silent.Store(true)
	var ended atomic.Int32
	for range readers {
		go func() {
			_, _ = db.Get(t.Context(), row(1, 0).Key)
			ended.Add(1)
		}()
	}
	testkit.Eventually(t, "the reads to hang", func() bool { return old.swallowed.Load() >= readers })
	primary.Destroy()
	standby.Promote()
	testkit.Eventually(t, "a commit on the new primary", func() bool { return writeWithin(t, 2*time.Second, db, kv.Changes{}) == nil })
	testkit.Eventually(t, "the reads to end", func() bool { return ended.Load() == readers })
	if values := testkit.Must(db.Get(t.Context(), row(1, 0).Key)); values[0] == nil {
		t.Error("the new primary lacks a row")
	}
}

func TestAPrimaryThatComesBackAfterAPromotionIsNotUsed(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	standby := primary.Standby()
	url := pgtest.URL("postgres", primary, standby) + "&standby=none"
	write(t, openURL(t, url), row(1, 0))
	primary.Stop()
	standby.Promote()
	write(t, openURL(t, url), row(1, 1))
	primary.Resume()
	primary.SQL("alter system reset synchronous_standby_names")
	primary.SQL("select pg_reload_conf()")
	db := openURL(t, url)
	testkit.Eventually(t, "the newer row to be read", func() bool { // on a busy machine, one search may miss the newer primary
		db.finder.doubt()
		testkit.Must(0, writeWithin(t, testkit.Patience, db, kv.Changes{}))
		db.dropIdle()
		return string(testkit.Must(db.Get(t.Context(), row(1, 1).Key))[0]) == string(row(1, 1).Value)
	})
}

func TestAServerThatIsNotReadyIsNoWrongSetting(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	standby, absent := lineTo(t, primary.Standby()).address, testkit.UnusedAddress()
	for url, passes := range map[string]bool{
		urlOf("", absent, standby):                true,
		urlOf("sslmode=require", absent, standby): true,
		urlOf("sslmode=require", standby):         false,
		urlOf("dbname=misspelt", standby):         false,
	} {
		_, err := Open(t.Context(), url, [32]byte{1})
		if err == nil || errors.Is(err, kv.ErrUnavailable) != passes || !strings.Contains(url, "require") && strings.Contains(err.Error(), "certificate") {
			t.Errorf("%s gave %v", url, err)
		}
	}
}

func TestNewsThatIsLostWithItsSessionIsMadeUpFor(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	standby := server.Standby()
	writer, other := open(t, server), open(t, server)
	alarms := listen(t, other)
	standby.Stop()
	failed := make(chan error)
	go func() {
		failed <- writeWithin(t, testkit.Patience, writer, kv.Changes{News: [][]byte{[]byte("a reply")}})
	}()
	testkit.Eventually(t, "the commit to wait", func() bool {
		return server.SQL("select pg_terminate_backend(pid) from pg_stat_activity where wait_event = 'SyncRep'") != ""
	})
	if <-failed == nil {
		t.Fatal("a commit outlived its session")
	}
	standby.Resume()
	testkit.Must(0, writer.Update(t.Context(), kv.Turn{Lane: 1}, nil, func(kv.Tx) (kv.Changes, error) { return kv.Changes{}, nil }))
	testkit.Eventually(t, "the other process to hear", func() bool { return alarms.Load() == 2 })
}

// Without a standby, nothing else keeps the old primary from confirming what the new one will never have.
func TestAProcessDoesNotGoBackToAnOldPrimaryWhileTheNewOneIsDown(t *testing.T) {
	t.Parallel()
	old, unrelated := pgtest.Start(t), pgtest.Start(t)
	promoted := old.Standby()
	unrelated.Stop()
	db := openURL(t, pgtest.URL("postgres", old, promoted, unrelated)+"&standby=none")
	write(t, db, row(1, 0))
	old.SQL("alter system reset synchronous_standby_names")
	old.Stop()
	promoted.Promote()
	commits := func() bool { return writeWithin(t, testkit.Patience, db, kv.Changes{}) == nil }
	testkit.Eventually(t, "a commit on the new primary", commits)
	old.Resume()
	promoted.Stop()
	for range 2 {
		if err := writeWithin(t, testkit.Patience, db, kv.Changes{}); !errors.Is(err, kv.ErrUnavailable) {
			t.Fatalf("with only the old primary up, a commit gave %v", err)
		}
	}
	promoted.Resume()
	testkit.Eventually(t, "a commit after its restart", commits)

	// New servers count their promotions afresh.
	promoted.Stop()
	unrelated.Resume()
	testkit.Eventually(t, "a commit on a new server", commits)
}
