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

	o.run("error.*inbox import", "inbox", "run")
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
	if texts := f.machines[1].shell("for id in $(lanternpost inbox list | grep -oE '\\b[0-9a-f]{16}\\b'); do lanternpost inbox read $id; done"); !strings.Contains(texts, "plan.txt") || !strings.Contains(texts, "before") || !strings.Contains(texts, "after") {
		t.Errorf("another replica has %s", texts)
	}
}
