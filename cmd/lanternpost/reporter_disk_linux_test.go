package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/reporter"
	"lanternpost/internal/testkit"
)

func TestAReportersCommandsBearAFailingDisk(t *testing.T) {
	t.Parallel()
	n := alicesNewsroom(t)
	n.check(os.WriteFile(filepath.Join(n.dir, "minutes.pdf"), []byte("the minutes"), 0o600))
	n.run("", "send", "-i", "invitation.txt", "--file", "minutes.pdf", "I am the clerk at Northgate.")
	stream, into := n.run(`\n([0-9a-f]{16}) `, "reporter", "list")[1], t.TempDir()

	for range 2 { // the second finds the file there
		if output, _, err := n.straced([]string{"-P", into, "-e", "trace=fsync", "-e", "inject=fsync:error=EIO"}, "reporter", "save", stream, "--into", into); err == nil {
			t.Errorf("it confirms a file whose name is not on disk: %s", output)
		}
	}

	n.run("", "reporter", "read", stream)
	n.run("Deleted", "reporter", "delete", stream, "--yes")
	const renames = "rename,renameat,renameat2"
	if output, _, _ := n.straced([]string{"-e", "trace=" + renames, "-e", "inject=" + renames + ":error=ENOSPC"}, "reporter", "list"); !strings.Contains(output, "The index was not saved") {
		t.Fatalf("the disk was not full: %s", output)
	}
	desk := testkit.Must(reporter.OpenDesk(n.dir, testkit.Must(reporter.Connect(n.dir)), testkit.Must(reporter.LoadKey(n.dir, nil))))
	if kept, _ := desk.Sources(); len(kept) > 0 {
		t.Errorf("the index keeps %q", kept[0].Preview)
	}
}
