package main

import (
	"bufio"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestAnInboxThatTheNetworkDoesNotAllowIsNamedToItsOperatorAndItsSource(t *testing.T) {
	t.Parallel()
	n := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}
	address := n.run(`\S+@\S+`, "inbox", "init", "--address", "127.0.0.2:7400", "--listen", testkit.ServerAddress(), "--api", testkit.ServerAddress())[0]
	daemon := n.command("inbox", "run")
	log := bufio.NewScanner(testkit.Must(daemon.StderrPipe()))
	n.check(daemon.Start())
	t.Cleanup(func() { _ = daemon.Wait() })
	giveUp := time.AfterFunc(time.Minute, func() { _ = daemon.Process.Kill() })
	for !strings.Contains(log.Text(), "authority allow") {
		if !log.Scan() {
			t.Fatal("the inbox has logged no warning")
		}
	}
	giveUp.Stop()
	n.awaitBytes(0)

	n.fails("problem .*not allow exits to connect to 127.0.0.2:7400.*authority allow", "inbox", "status")
	n.run("network +not checked.*--network", "inbox", "status", "--network", "missing.toml")
	n.run("error.*does not let.*tell the newsroom.*authorities", "send", "--to", address, "hello")
}
