package main

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

func TestTheManualsStepsFromPostgresToReplicas(t *testing.T) {
	t.Parallel()
	url, o := pgtest.URL("postgres", pgtest.Start(t)), newOperator(t)
	old := testkit.Must(zip.OpenReader("../../inbox/testdata/postgres-6.zip"))
	defer old.Close()
	conn := testkit.Must(pgx.Connect(t.Context(), url))
	testkit.Must(conn.Exec(t.Context(), string(testkit.Must(fs.ReadFile(old, "cc7f4c5d/latest-1.sql")))))
	o.check(conn.Close(t.Context()))
	folder, address := filepath.Join(o.dir, "tips"), testkit.ServerAddress()
	o.check(os.CopyFS(folder, testkit.Must(fs.Sub(old, "cc7f4c5d/folder"))))
	o.check(os.WriteFile(filepath.Join(folder, "inbox.toml"), fmt.Appendf(nil, "listen = %q\napi = %q\npostgres = %q\n", address, testkit.ServerAddress(), url), 0o600))
	o.shell("chmod -R go= tips")

	for _, gone := range []string{"run", "seal --yes", "standby-gone db2", "accept-restore"} {
		o.run("error.*inbox import", strings.Fields("inbox "+gone)...)
	}
	o.run("error.*PostgreSQL.*--peers", "inbox", "init", "--address", address, "--postgres", url, "--more-postgres", url)
	o.run("error.*ADDRESS=FOLDER", "inbox", "import", "--folder", "tips")
	o.page = manualPages(t)["docs/database.md"]
	o.shell(o.says("tips import"), "grep postgres:// tips/"+o.says("toml.postgres"))
	o.stopInbox = o.start("inbox", "run")
	o.awaitBytes(0)
	o.address = o.run(`\S+@\S+`, "inbox", "status")[0]
	o.shell(o.says("tips resume"))
	o.send("before")
	f := newFleet(o)
	o.stopInbox()
	f.grow()
	o.send("after")
	texts := f.machines[1].shell("for id in $(lanternpost inbox list | grep -oE '\\b[0-9a-f]{16}\\b'); do lanternpost inbox read $id; done")
	for part, want := range map[string]int{"| 1": 12, "| 2": 12, "plan.txt": 1, "| before": 1, "| after": 1} {
		if got := strings.Count(texts, part); got != want {
			t.Errorf("another replica has %q %d times:\n%s", part, got, texts)
		}
	}
}
