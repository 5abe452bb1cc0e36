package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestADeskWithOnlyTheTokenSeesTheStatusAndItsDeletionsAreLogged(t *testing.T) {
	t.Parallel()
	n, api := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}, testkit.ServerAddress()
	address := n.run(`\S+@\S+`, "inbox", "init", "--address", testkit.ServerAddress(), "--api", api)[0]
	var log bytes.Buffer
	daemon := n.command("inbox", "run")
	daemon.Stderr = &log
	n.check(daemon.Start())
	n.awaitBytes(0)
	n.run("Saved", "send", "--to", address, "tip")
	n.check(os.WriteFile(filepath.Join(n.dir, "api.token"), testkit.Must(os.ReadFile(filepath.Join(n.dir, "tips", "api.token"))), 0o600))
	n.check(os.WriteFile(filepath.Join(n.dir, "inbox.toml"), []byte("api = '"+api+"'\n"), 0o600))

	settings := filepath.Join(n.dir, "tips", "inbox.toml")
	n.check(os.WriteFile(settings, append(testkit.Must(os.ReadFile(settings)), "retention = '30d'\n"...), 0o600))
	n.run("retention  until deleted.*only once the inbox is restarted", "inbox", "status")

	// The desk's own settings say nothing of the inbox's limits or address.
	if status := n.run(`.*holds.*`, "inbox", "--dir", ".", "status")[0]; strings.Contains(status, "quota ") || strings.Contains(status, "allows") {
		t.Errorf("it printed\n%s", status)
	}
	stream := n.run(`\n(\w+)`, "inbox", "--dir", ".", "list")[1]
	n.run("", "inbox", "--dir", ".", "ban", stream)
	n.run("", "inbox", "--dir", ".", "delete", stream, "--yes")
	n.check(daemon.Process.Signal(syscall.SIGTERM))
	n.check(daemon.Wait())
	if text := log.String(); !strings.Contains(text, "deleted a stream") || !strings.Contains(text, "banned a stream") || strings.Contains(text, stream) {
		t.Errorf("the inbox logged\n%s", text)
	}
}

// foundAuthority sets up the only authority of a network, and returns its address.
func (n newsroom) foundAuthority() string {
	address := testkit.ServerAddress()
	n.run("Wrote authority", "authority", "init", "--address", address, "--peer-address", testkit.ServerAddress())
	n.run("has 1 authorities", "authority", "found", "member.toml", "--relays", "3", "--test-network", "--shared-subnets", "--destination", testkit.ServerAddress())
	return address
}

func TestASettingThatForbidsTheKeyExchangeIsNamedAtOnce(t *testing.T) {
	t.Parallel()
	n := newsroom{t, t.TempDir(), "network.toml"}
	n.foundAuthority()
	n.run("@", "inbox", "init", "--address", testkit.ServerAddress(), "--api", testkit.ServerAddress())
	for _, args := range [][]string{
		{"send", "--timeout", "5s", "--to", keys.Generate().ID().String() + "@" + testkit.ServerAddress(), "tip"},
		{"inbox", "run"},
		{"authority", "run"},
	} {
		command := n.command(args...)
		command.Env = append(command.Env, "GODEBUG=tlsmlkem=0")
		if output, err := command.CombinedOutput(); err == nil || !bytes.Contains(output, []byte("GODEBUG")) {
			t.Fatalf("%q: %v\n%s", args, err, output)
		}
	}
}
