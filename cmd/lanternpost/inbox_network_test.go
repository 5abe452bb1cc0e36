package main

import (
	"bufio"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/directory/consensus"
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

func TestEachOfAnInboxsAddressesIsChecked(t *testing.T) {
	doc := &consensus.Document{
		Destinations: []string{"tips.example.org:7400", "10.0.0.5:*"},
		Relays:       []consensus.Relay{{Addr: netip.MustParseAddrPort("203.0.113.9:8443")}},
	}
	if got := obstacles(inbox.Config{Listen: ":7400", Address: "Tips.example.org:7400"}, doc); got != nil {
		t.Errorf("got %v", got)
	}
	got := obstacles(inbox.Config{Address: "tips.example.org:7400", OwnAddress: "10.0.0.5:7400", MoveTo: "new.example.org:7400"}, doc)
	if want := []obstacle{{"own_address", "10.0.0.5:7400", true}, {"move_to", "new.example.org:7400", false}}; !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
