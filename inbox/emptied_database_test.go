package inbox

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

func TestAnInboxWhoseOnlyDatabaseIsEmptiedWaitsForARestore(t *testing.T) {
	t.Parallel()
	server, dir := pgtest.Start(t), t.TempDir()
	must(Init(dir, InitOptions{Address: "inbox.test:1", Postgres: pgtest.URL("postgres", server) + "&standby=none"}))
	running := must(Open(t.Context(), settingsIn(dir)))
	defer running.Close()
	server.SQL("create table dump (like lanternpost_data including all); insert into dump select * from lanternpost_data")
	for _, steps := range [][2]string{
		{"truncate lanternpost_data", "insert into lanternpost_data select * from dump"},
		{"drop table lanternpost_data", "alter table dump rename to lanternpost_data"},
	} {
		server.SQL(steps[0])
		testkit.Eventually(t, "the running process to refuse", func() bool {
			_, err := running.Status(t.Context())
			if err == nil {
				t.Fatalf("it serves after %q", steps[0])
			}
			return strings.Contains(err.Error(), "it is empty")
		})
		wantRefusal(t, settingsIn(dir), "it is empty")
		server.SQL(steps[1])
		testkit.Eventually(t, "it to serve again", func() bool { _, err := running.Status(t.Context()); return err == nil })
	}
	check(running.Close())
	server.SQL("drop table lanternpost_data")
	check(os.Remove(filepath.Join(dir, countFile)))
	check(must(Open(t.Context(), settingsIn(dir))).Close())
}
