//go:build unix

package inbox

import (
	"fmt"
	"io/fs"
	"testing"

	"github.com/jackc/pgx/v5"

	"lanternpost/inbox/internal/store/postgres"
	"lanternpost/internal/base/kv"
	"lanternpost/lab/pgtest"
)

func oldPostgresStore(t *testing.T, format int) *pgtest.Server {
	return withDump(t, oldStores(t, format))
}

func withDump(t *testing.T, from fs.FS) *pgtest.Server {
	server := pgtest.Start(t)
	conn := must(pgx.Connect(t.Context(), pgtest.URL("postgres", server)))
	must(conn.Exec(t.Context(), string(must(fs.ReadFile(from, "postgres.sql")))))
	check(conn.Close(t.Context()))
	return server
}

// sealedInPostgres is inPostgres, once it has sealed the store.
func sealedInPostgres(t *testing.T, url string) func() (kv.DB, error) {
	db := must(postgres.New(url, [32]byte{1}))
	defer db.Close()
	check(db.Seal(t.Context()))
	return inPostgres(url)
}

func TestAPostgresStoreOfFormat1OpensWhole(t *testing.T) {
	t.Parallel()
	checkFormat1(t, "postgres.txt", sealedInPostgres(t, pgtest.URL("postgres", oldPostgresStore(t, 1))+alone))
}

func TestAPostgresStoreOfFormat2OpensWhole(t *testing.T) {
	t.Parallel()
	server := oldPostgresStore(t, 2)
	open := sealedInPostgres(t, pgtest.URL("postgres", server)+alone)
	server.SQL("checkpoint")
	if files := server.FilesWith("base", []byte("plain to see")); len(files) > 0 {
		t.Errorf("the old text is still in %v", files)
	}
	checkFormat2(t, "postgres.json", open)
}

func TestAPostgresInboxOfFormat3Or5OpensWhole(t *testing.T) {
	t.Parallel()
	for _, format := range []int{3, 5} {
		t.Run(fmt.Sprint(format), func(t *testing.T) {
			dir, beside := oldInbox(t, format, "postgres")
			checkOldInbox(t, Config{Dir: dir, Postgres: pgtest.URL("postgres", withDump(t, beside)) + alone}, beside)
		})
	}
}

// The source that has only had word of a file is in the first database, and the other in the second.
func TestAnInboxOfFormat3Or5OnTwoDatabasesOpensWhole(t *testing.T) {
	t.Parallel()
	for _, format := range []int{3, 5} {
		t.Run(fmt.Sprint(format), func(t *testing.T) {
			dir, beside := oldInbox(t, format, "sharded")
			url := func(dump fs.FS) string { return pgtest.URL("postgres", withDump(t, dump)) + alone }
			checkOldInbox(t, Config{Dir: dir, Postgres: url(beside), MorePostgres: []string{url(must(fs.Sub(beside, "second")))}}, beside)
		})
	}
}
