//go:build unix

package postgres

import (
	"bytes"
	"testing"

	"github.com/jackc/pgx/v5"

	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

// pg_dump takes its snapshot some time before it locks the tables.
func TestABackupThatMeetsARenewalHasItsKey(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db := open(t, server)
	write(t, db, row(1, 0))
	var oldKey []byte
	testkit.Must(0, db.pool.QueryRow(t.Context(), "select sealed from lanternpost_keys").Scan(&oldKey))
	conn := testkit.Must(pgx.Connect(t.Context(), pgtest.URL("postgres", server)))
	defer conn.Close(t.Context())
	backup := testkit.Must(conn.BeginTx(t.Context(), pgx.TxOptions{IsoLevel: pgx.RepeatableRead}))
	testkit.Must(backup.Exec(t.Context(), "select 1"))

	testkit.Must(0, db.RenewKey(t.Context(), 0))
	values, err := reader{newKeyring([32]byte{1}), backup}.Get(t.Context(), row(1, 0).Key)
	if err != nil || !bytes.Equal(values[0], row(1, 0).Value) {
		t.Fatalf("the backup has %q, %v", values, err)
	}

	// The old key is erased afterwards, with no further renewal.
	const never = 1 << 60
	testkit.Must(0, db.RenewKey(t.Context(), never))
	testkit.Must(0, backup.Commit(t.Context()))
	testkit.Eventually(t, "the old key to leave the files", func() bool {
		testkit.Must(0, db.RenewKey(t.Context(), never))
		server.SQL("checkpoint")
		return len(server.FilesWith("base", oldKey)) == 0
	})
}
