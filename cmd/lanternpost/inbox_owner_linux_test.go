package main

import (
	"os"
	"strings"
	"testing"
)

func TestCommandsThatRootRunsLeaveTheFolderToItsOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	t.Parallel()
	o := newOperator(t)
	o.makeInbox()
	o.shell("lanternpost inbox backup backup.tar")
	o.stopInbox()
	o.shell("rm -r tips/store && chmod 711 .. . && chown -R 65534:65534 tips")
	for _, command := range []string{"rotate-key", "restore backup.tar", "grow --peers 127.0.0.1,127.0.0.2,127.0.0.3"} {
		o.shell("lanternpost inbox " + command)
		if roots := strings.TrimSpace(o.shell("find tips ! -uid 65534")); roots != "" {
			t.Fatalf("%s leaves to root: %s", command, roots)
		}
	}
}
