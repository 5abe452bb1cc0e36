//go:build unix

package inbox

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/lab/pgtest"
)

func openAndClose(t *testing.T, c Config) error {
	in, err := Open(t.Context(), c)
	if err != nil {
		return err
	}
	return in.Close()
}

func TestAStoreOutlivesTheIdentityThatItBeganWith(t *testing.T) {
	t.Parallel()
	c := Config{Dir: t.TempDir(), Postgres: pgtest.URL("postgres", pgtest.Start(t)) + alone}
	check(openAndClose(t, c))
	first := must(keys.Load(filepath.Join(c.Dir, keyFile)))
	check(os.Remove(filepath.Join(c.Dir, keyFile))) // as an earlier release's rotate-key does
	check(keys.Generate().Save(filepath.Join(c.Dir, keyFile)))
	if err := openAndClose(t, c); err != nil {
		t.Errorf("a new identity gave %v", err)
	}

	// A folder without store.key does not keep a wrong one.
	c.Dir, c.Identity = t.TempDir(), keys.Generate().Ed25519()
	if openAndClose(t, c) == nil {
		t.Error("another inbox opened the store")
	}
	c.Identity = first.Ed25519()
	check(openAndClose(t, c))
}

func TestANewInboxLeavesAnEarlierReleasesStoreAlone(t *testing.T) {
	t.Parallel()
	server := oldPostgresStore(t, 2)
	c := Config{Dir: t.TempDir(), Postgres: pgtest.URL("postgres", server) + alone}
	for range 2 {
		if _, err := Init(c.Dir, InitOptions{Address: "127.0.0.1:7400", Postgres: c.Postgres}); err == nil || openAndClose(t, c) == nil {
			t.Fatal("a new inbox took the store")
		}
	}
	checkFormat2(t, "postgres.json", inPostgres(c.Postgres))
}

func TestAnInboxThatBeganSealedLeavesAnEarlierReleasesStoreAlone(t *testing.T) {
	t.Parallel()
	url := pgtest.URL("postgres", oldPostgresStore(t, 2)) + alone
	c := Config{Dir: t.TempDir()}
	check(openAndClose(t, c))
	if c.Postgres = url; openAndClose(t, c) == nil {
		t.Fatal("an inbox took the store when its URL was changed")
	}
	checkFormat2(t, "postgres.json", inPostgres(url))
}

func TestAnInboxThatHasRunElsewhereLeavesAnEarlierReleasesStoreAlone(t *testing.T) {
	t.Parallel()
	own, other := pgtest.URL("postgres", oldPostgresStore(t, 2))+alone, pgtest.URL("postgres", oldPostgresStore(t, 2))+alone
	var c Config
	for _, first := range []string{"", own} {
		c = Config{Dir: t.TempDir(), Postgres: first, Identity: keys.Generate().Ed25519()}
		check(openAndClose(t, c))
		if c.Postgres = other; openAndClose(t, c) == nil {
			t.Fatal("an inbox took the store when its URL was changed")
		}
	}
	check(os.Remove(filepath.Join(c.Dir, lastFile))) // as the error says, for a store that is its own
	check(openAndClose(t, c))
}

func TestADatabaseThatComesBackWithAnEarlierReleasesStoreIsLeftAlone(t *testing.T) {
	t.Parallel()
	own, other := pgtest.Start(t), oldPostgresStore(t, 2)
	own.SQL("create database second")
	url := pgtest.URL("postgres", other) + alone
	c := Config{Dir: t.TempDir(), Postgres: pgtest.URL("postgres", own) + alone, MorePostgres: []string{pgtest.URL("second", own) + alone}}
	check(openAndClose(t, c))
	other.Stop()
	c.MorePostgres = []string{url}
	in := must(Open(t.Context(), c))
	other.Resume()
	_, err := in.Status(t.Context())
	if check(in.Close()); err == nil {
		t.Error("the inbox took the store")
	}
	checkFormat2(t, "postgres.json", inPostgres(url))
}

// Restoring an earlier release's dump leaves the table of keys, which that release does not know.
func TestAKeyThatARestoreLeftBehindDoesNoHarm(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	url := pgtest.URL("postgres", server)
	check(openAndClose(t, Config{Dir: t.TempDir(), Postgres: url + alone}))
	conn := must(pgx.Connect(t.Context(), url))
	defer conn.Close(t.Context())
	must(conn.Exec(t.Context(), "drop table lanternpost_data;"+string(must(fs.ReadFile(oldStores(t, 2), "postgres.sql")))))
	checkFormat2(t, "postgres.json", inPostgres(url+alone))
}

func TestAWrongListChangesNoEmptyDatabase(t *testing.T) {
	t.Parallel()
	server, dir := pgtest.Start(t), t.TempDir()
	try := func(dir string, list string) error {
		var urls []string
		for _, name := range list {
			urls = append(urls, pgtest.URL(string(name), server)+alone)
		}
		return openAndClose(t, Config{Dir: dir, Postgres: urls[0], MorePostgres: urls[1:]})
	}
	for _, name := range "abc" {
		server.SQL("create database " + string(name))
	}
	check(try(dir, "ab"))
	server.SQL("drop database a with (force)")
	server.SQL("create database a")
	for _, list := range []string{"a", "abc", "acb", "ba"} {
		if try(dir, list) == nil {
			t.Fatalf("the list %s opened", list)
		}
	}
	if try(t.TempDir(), "ab") == nil {
		t.Fatal("another inbox opened the list")
	}
	if err := try(dir, "ab"); err != nil {
		t.Errorf("the right list gave %v", err)
	}
}
