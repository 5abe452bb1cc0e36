//go:build unix

package postgres

import (
	"errors"
	"strings"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

func TestAStandbyThatTurnsFsyncOffConfirmsNothing(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	db := openURL(t, p.both)
	awaitCommit(t, db)
	turn := func(fsync string) {
		p.standby.SQL("alter system set fsync = " + fsync)
		p.standby.SQL("select pg_reload_conf()")
		testkit.Eventually(t, "the setting", func() bool { return p.standby.SQL("show fsync") == fsync })
	}
	turn("off")
	if err := writeWithin(t, testkit.Patience, db, kv.Changes{}); !errors.Is(err, errAwaited) || !strings.Contains(err.Error(), "fsync") {
		t.Errorf("a commit gave %v", err)
	}
	turn("on")
	awaitCommit(t, db)
}

func TestNewsThatFindsTheDiskFullFailsNoTransaction(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	server.SQL(`create function pg_notify(text, text) returns void language plpgsql as $$ begin raise disk_full; end $$;
		alter role postgres set search_path = public, pg_catalog`)
	db := openURL(t, pgtest.URL("postgres", server)+"&standby=none")
	for _, changes := range []kv.Changes{{Writes: []kv.Pair{row(1, 0)}, News: [][]byte{[]byte("news")}}, {}} {
		if err := writeWithin(t, testkit.Patience, db, changes); err != nil || !db.newsLost.Load() {
			t.Errorf("got %v, and the news is owed: %t", err, db.newsLost.Load())
		}
	}
}

func TestCommitsCountOnAnotherStandbyWhileOneHasFsyncOff(t *testing.T) {
	t.Parallel()
	p, spare := startPairAndSpare(t)
	spare.Resume()
	spare.SQL("alter system set fsync = off")
	spare.SQL("select pg_reload_conf()")
	testkit.Eventually(t, "both to follow", func() bool {
		return spare.SQL("show fsync") == "off" && p.primary.SQL("select count(*) from pg_stat_replication where state = 'streaming'") == "2"
	})
	db := process(t, p.with(spare), newFolder(t))
	testkit.Eventually(t, "a start", func() bool { return db.Prepare(t.Context()) == nil })
	awaitCommit(t, db)
	pauseProcess(t, p.standby.SQL("select pid from pg_stat_wal_receiver"))
	if err := writeWithin(t, testkit.Patience, db, kv.Changes{}); !errors.Is(err, errAwaited) {
		t.Errorf("a commit that only the other has gave %v", err)
	}
}
