//go:build unix

package inbox

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"lanternpost/internal/base/keys"
	"lanternpost/lab/pgtest"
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
		_, initErr := Init(c.Dir, InitOptions{Address: "127.0.0.1:7400", Postgres: c.Postgres})
		openErr := openAndClose(t, c)
		if _, err := Seal(t.Context(), c, func(string) error { return nil }); !errors.Is(initErr, ErrUnsealed) || !errors.Is(openErr, ErrUnsealed) || err == nil {
			t.Fatalf("a new inbox got %v, %v and %v", initErr, openErr, err)
		}
	}
	checkFormat2(t, "postgres.json", sealedInPostgres(t, c.Postgres))
}

// Two inboxes are from an earlier release, and one is started with the other's URL.
func TestOnlySealGivesAnEarlierReleasesStoreItsKey(t *testing.T) {
	t.Parallel()
	url := pgtest.URL("postgres", oldPostgresStore(t, 2)) + alone
	owner, other := Config{Dir: t.TempDir(), Postgres: url + "&password=secret"}, Config{Dir: t.TempDir(), Postgres: url}
	for _, c := range []Config{other, owner} {
		check(keys.Generate().Save(filepath.Join(c.Dir, keyFile)))
		if err := openAndClose(t, c); !errors.Is(err, ErrUnsealed) {
			t.Fatalf("an unsealed store gave %v", err)
		}
	}
	if sealed, err := Seal(t.Context(), other, func(string) error { return errCut }); sealed || !errors.Is(err, errCut) {
		t.Fatalf("with no for an answer, it sealed: %t, %v", sealed, err)
	}
	var named []string
	for _, first := range []bool{true, false} {
		if must(Seal(t.Context(), owner, func(database string) error { named = append(named, database); return nil })) != first {
			t.Errorf("only the first call is to seal")
		}
	}
	if len(named) != 1 || !strings.HasSuffix(named[0], "/postgres") || strings.Contains(named[0], "secret") {
		t.Errorf("it asked about %q", named)
	}
	if _, err := Seal(t.Context(), other, func(string) error { return nil }); err == nil || openAndClose(t, other) == nil {
		t.Error("another inbox took the store")
	}
	check(os.Remove(filepath.Join(owner.Dir, keyFile))) // as an earlier release's rotate-key does
	check(keys.Generate().Save(filepath.Join(owner.Dir, keyFile)))
	in := must(Open(t.Context(), owner))
	defer in.Close()
	if len(must(in.Next(t.Context(), "service", Step{}))) == 0 {
		t.Error("the owner finds no messages")
	}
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
	checkFormat2(t, "postgres.json", sealedInPostgres(t, url))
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
	checkFormat2(t, "postgres.json", sealedInPostgres(t, url+alone))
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
	if try(dir, "ab") == nil {
		t.Fatal("the right list opened before the emptied database was given up")
	}
	check(os.Remove(filepath.Join(dir, countFile)))
	if err := try(dir, "ab"); err != nil {
		t.Errorf("the right list gave %v", err)
	}
}
