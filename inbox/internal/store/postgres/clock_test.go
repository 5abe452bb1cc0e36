//go:build unix

package postgres

import (
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

func TestTheClockIsTheServers(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	server.SQL("create function public.clock_timestamp() returns timestamptz return pg_catalog.clock_timestamp() + interval '24 hours'")
	server.SQL("alter database postgres set search_path = public, pg_catalog")
	db := open(t, server)
	testkit.Must(0, db.Update(t.Context(), kv.Turn{}, nil, func(kv.Tx) (kv.Changes, error) {
		if ahead := kv.Timekeeper(db).Clock(); (ahead - 24*time.Hour).Abs() > time.Minute {
			t.Errorf("the server is ahead by %v", ahead)
		}
		return kv.Changes{}, nil
	}))
}
