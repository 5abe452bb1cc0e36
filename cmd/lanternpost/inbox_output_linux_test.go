package main

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestAReportersCommandFailsIfItsOutputDoes(t *testing.T) {
	t.Parallel()
	n := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}
	listen := testkit.ServerAddress()
	address := testkit.Must(inbox.Init(filepath.Join(n.dir, "tips"), inbox.InitOptions{Address: listen, Listen: listen, API: testkit.ServerAddress()}))
	n.start("inbox", "run")
	n.run("Saved", "send", "--to", address, "the only copy")
	stream := n.run(`\n([0-9a-f]{16}) `, "inbox", "list")[1]
	full := testkit.Must(os.OpenFile("/dev/full", os.O_WRONLY, 0))
	defer full.Close()
	for _, args := range []string{"read " + stream, "follow --all", "events", "status", "reply " + stream + " hello --key k", "withdraw " + stream + " 1 --key k"} {
		var complaint strings.Builder
		command := n.command(strings.Fields("inbox " + args)...)
		command.Stdout, command.Stderr = full, &complaint
		n.check(command.Start())
		patience, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		context.AfterFunc(patience, func() { _ = command.Process.Kill() })
		if err := command.Wait(); err == nil || !strings.Contains(complaint.String(), "no space left") {
			t.Errorf("%s gave %v, and said %q", args, err, &complaint)
		}
		cancel()
	}
}
