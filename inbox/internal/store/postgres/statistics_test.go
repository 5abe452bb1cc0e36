//go:build unix

package postgres

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

// awaitErased runs renewals that replace no key.
func awaitErased(t *testing.T, server *pgtest.Server, db *DB, secret []byte) {
	t.Helper()
	var files []string
	for range 20 { // autovacuum may hold one up
		testkit.Must(0, db.RenewKey(t.Context(), 1<<60))
		server.SQL("checkpoint")
		if files = server.FilesWith("base", secret); len(files) == 0 {
			return
		}
	}
	t.Errorf("it is still in %v", files)
}

func TestStatisticsKeepNoTextFromBeforeTheSeal(t *testing.T) {
	t.Parallel()
	for name, hasBeenSealed := range map[string]bool{"an upgrade": false, "an old dump in a sealed database": true} {
		t.Run(name, func(t *testing.T) {
			server, secret := pgtest.Start(t), []byte("my name is Eve")
			if hasBeenSealed {
				open(t, server)
				server.SQL("drop table lanternpost_data")
			}
			server.SQL(fmt.Sprintf(`create table lanternpost_data (key bytea primary key, value bytea not null);
				insert into lanternpost_data values ('A', '\x02'), ('J', '%s'); analyze`, secret))
			conn := testkit.Must(pgx.Connect(t.Context(), pgtest.URL("postgres", server)))
			defer conn.Close(t.Context())
			backup := testkit.Must(conn.BeginTx(t.Context(), pgx.TxOptions{IsoLevel: pgx.RepeatableRead}))
			testkit.Must(backup.Exec(t.Context(), "select 1"))

			db := testkit.Must(New(pgtest.URL("postgres", server)+"&standby=none", [32]byte{1}))
			defer db.Close()
			testkit.Must(0, db.Seal(t.Context()))
			testkit.Must(0, db.RenewKey(t.Context(), 1<<60)) // for which the server must still keep them
			testkit.Must(0, backup.Commit(t.Context()))
			awaitErased(t, server, db, secret)
		})
	}
}

func TestStatisticsKeepNoOldKey(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]string{"a new store": "select 1", "the third release's": "alter table lanternpost_keys alter sealed set statistics -1"} {
		t.Run(name, func(t *testing.T) {
			server := pgtest.Start(t)
			db := open(t, server)
			var oldKey []byte
			testkit.Must(0, db.pool.QueryRow(t.Context(), "select sealed from lanternpost_keys").Scan(&oldKey))
			var renewal pgx.Batch
			db.keys.queueNewKey(&renewal)
			testkit.Must(0, db.pool.SendBatch(t.Context(), &renewal).Close())
			server.SQL(prepare + "; analyze lanternpost_keys")
			awaitErased(t, server, db, oldKey)
		})
	}
}
