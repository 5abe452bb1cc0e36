//go:build unix

package postgres

import (
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

func TestAnOldDiskWithoutAStandbyIsRefusedUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	server, folder := pgtest.Start(t), newFolder(t)
	url := pgtest.URL("postgres", server) + "&standby=none"
	first := serving(t, url, folder, "a:1")
	testkit.Must(0, first.Prepare(t.Context()))
	awaitCommit(t, first)
	server.Stop()
	putBack := server.Snapshot()
	server.Resume()
	awaitCommit(t, first)
	first.Close()
	server.Stop()
	putBack()
	server.Resume()

	next := serving(t, url, folder, "a:1")
	wantNoUse(t, next, errOldDisk)
	wantNoUse(t, serving(t, url, newFolder(t), "b:1"), errOldDisk)
	testkit.Must(0, process(t, url, newFolder(t)).AcceptRestore(t.Context()))
	awaitCommit(t, next)
}
