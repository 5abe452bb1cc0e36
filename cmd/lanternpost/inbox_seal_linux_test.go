package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/inbox"
	"lanternpost/lab/pgtest"
)

func TestSealNamesTheDatabaseAndAsks(t *testing.T) {
	t.Parallel()
	n, server := newsroom{T: t, dir: t.TempDir()}, pgtest.Start(t)
	n.run("@", "inbox", "init", "--address", "127.0.0.1:1")
	n.run("nothing to seal", "inbox", "seal")

	// Its first byte makes this the header of a store from before there were seals.
	server.SQL(`create table lanternpost_data (key bytea primary key, value bytea not null); insert into lanternpost_data values ('A', '\x02')`)
	settings := fmt.Appendf(nil, "listen = \"127.0.0.1:0\"\napi = \"127.0.0.1:0\"\npostgres = %q\n", pgtest.URL("postgres", server)+"&standby=none")
	n.check(os.WriteFile(filepath.Join(n.dir, "tips", inbox.ConfigFile), settings, 0o600))
	n.fails(`database \S+/postgres.*\[y/N\].*nothing was sealed`, "inbox", "seal")
	n.fails("`lanternpost inbox seal`", "inbox", "run")

	agreed := n.command("inbox", "seal")
	agreed.Stdin = strings.NewReader("y\n")
	if output, err := agreed.CombinedOutput(); err != nil || !strings.Contains(string(output), "Sealed") {
		t.Fatalf("%v: %s", err, output)
	}
	n.run("nothing to seal", "inbox", "seal", "--yes")
}
