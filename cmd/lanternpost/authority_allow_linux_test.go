package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/cli"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/testkit"
)

// awaitOutput repeats a command until it prints want so many times.
func (n newsroom) awaitOutput(times int, want string, args ...string) {
	n.Helper()
	testkit.Eventually(n, want, func() bool {
		output, _ := n.command(args...).CombinedOutput()
		return bytes.Count(output, []byte(want)) >= times
	})
}

func TestASourceReachesANewInboxOnceAQuorumAllowsItAndNothingRestarts(t *testing.T) {
	n := newsroom{t, t.TempDir(), "network.toml"}
	seats := []string{"one", "two", "three", "four"}
	found := []string{"authority", "found", "--relays", "6", "--epoch", "2s", "--test-network", "--shared-subnets", "--destination", "127.0.0.1/32:1"}
	for _, seat := range seats {
		n.run("Wrote", "authority", "init", "--dir", seat, "--address", testkit.ServerAddress(), "--peer-address", testkit.ServerAddress())
		found = append(found, seat+"/member.toml")
	}
	n.run("has 4 authorities", found...)
	for _, seat := range seats {
		n.check(os.WriteFile(filepath.Join(n.dir, seat, "charter.toml"), testkit.Must(os.ReadFile(filepath.Join(n.dir, "charter.toml"))), 0o600))
		n.start("authority", "-c", seat+"/authority.toml")
	}
	for i := range 6 {
		file := fmt.Sprintf("relay%d/relay.toml", i)
		role := [][]string{{"--no-exit"}, {"--no-entry"}, {"--no-entry", "--exit", "--allow-private", "127.0.0.1/32"}}[i%3]
		n.run("Wrote", append([]string{"relay", "init", "-c", file, "--network", n.network, "--bandwidth", "10Mbit/s", "--listen", testkit.ServerAddress()}, role...)...)
		n.start("relay", "-c", file)
	}
	hostPort := testkit.ServerAddress()
	address := n.run(`\S+@\S+`, "inbox", "init", "--address", hostPort, "--api", testkit.ServerAddress())[0]
	n.start("inbox", "run")
	n.awaitOutput(4, " voting\n", "authority", "status")
	n.awaitOutput(1, "now names", "network-file")
	n.run("error.*does not let", "send", "--to", address, "hello")

	n.run("allow_private.*1 of 4. It takes 3.*another charter.*not in force yet.* 2 more", "authority", "allow", "-c", "one/authority.toml", address)
	n.run("2 of 4.* 1 more", "authority", "allow", "-c", "two/authority.toml", hostPort)
	n.fails("not allow exits", "inbox", "status")
	n.run("3 of 4.*(next epoch to be voted on|agreed one already)", "authority", "allow", "-c", "three/authority.toml", address)
	n.awaitOutput(1, "agreed one already", "authority", "allow", "-c", "one/authority.toml", address)
	from := directory.TrackerConfig{Authorities: testkit.Must(network.Load(filepath.Join(n.dir, n.network)))}
	testkit.Eventually(t, "the new inbox's prekey", func() bool {
		_, doc, err := directory.Ask(t.Context(), from)
		return err == nil && doc.Allows(hostPort) && len(doc.Prekeys) == 1
	})
	n.awaitOutput(1, "Saved", "send", "--to", address, "hello") // once that epoch has begun
	n.run("hello", "inbox", "read", n.run(`\n(\w+) `, "inbox", "list")[1])

	for _, seat := range seats[:3] {
		n.run("off the list", "authority", "disallow", "-c", seat+"/authority.toml", address)
	}
	n.awaitOutput(1, "not allow exits", "inbox", "status")
	// Each try is a new source's, since one that has reached the inbox before would keep trying.
	testkit.Eventually(t, "a refusal", func() bool {
		output, _ := newsroom{t, t.TempDir(), filepath.Join(n.dir, n.network)}.command("send", "--timeout", "5s", "--to", address, "again").CombinedOutput()
		return bytes.Contains(output, []byte("does not let"))
	})
}

func TestACopiedFolderFoundsANetworkOnlyOnceItIsResumed(t *testing.T) {
	t.Parallel()
	original, n := newsroom{T: t, dir: t.TempDir()}, newsroom{T: t, dir: t.TempDir()}
	original.foundAuthority()
	n.check(os.CopyFS(n.dir, os.DirFS(original.dir)))
	n.check(os.Chmod(filepath.Join(n.dir, "identity.key"), 0o600))
	n.fails("--trust-disk has gone.*authority resume", "authority", "--trust-disk")
	n.fails("no authority answers", "authority", "resume")
	n.start("authority")
	n.awaitOutput(1, "run `lanternpost authority resume`", "authority", "status")
	n.run("votes once a quorum answers", "authority", "resume")
	n.run("no longer waits for: 0", "authority", "forget-silent")
	testkit.Eventually(t, "it to stop asking", func() bool {
		output, _ := n.command("authority", "status").CombinedOutput()
		return !bytes.Contains(output, []byte("authority resume"))
	})
}

func TestAllowingChangesOnlyTheListOrElseNothing(t *testing.T) {
	t.Parallel()
	n := newsroom{T: t, dir: t.TempDir()}
	n.foundAuthority()
	path, inbox := filepath.Join(n.dir, "charter.toml"), testkit.ServerAddress()
	read := func() string { return string(testkit.Must(os.ReadFile(path))) }
	edited := "\uFEFF# Settled in March.\r\n" + strings.NewReplacer("\"]\n", "\"] # the Gazette\r\n", "\n", "\r\n").Replace(read())
	n.check(os.WriteFile(path, []byte(edited), 0o600))
	leaves := func(text, want string, args ...string) {
		t.Helper()
		if n.run(want, append([]string{"authority"}, args...)...); read() != text {
			t.Fatalf("%q left %q", args, read())
		}
	}

	leaves(edited, "error.*nothing was changed: no authority answers", "allow", inbox)
	crashed := startUnit(n, "authority")
	n.check(crashed.daemon.Process.Kill())
	_ = crashed.daemon.Wait()
	leaves(edited, "error.*nothing was changed: no authority answers", "allow", inbox)
	n.start("authority")
	n.awaitOutput(1, "Reloaded", "authority", "reload")
	if mode := testkit.Must(os.Stat(filepath.Join(n.dir, "state", cli.ReloadSocket))).Mode(); mode.Perm() != 0o600 {
		t.Errorf("the socket has mode %v", mode)
	}

	leaves(edited, "error.*nothing was changed.*neither HOST:PORT", "allow", inbox, "127.0.0.1")
	leaves(edited, "error.*does not list", "disallow", inbox)
	leaves(edited, "error.*nothing was changed.*want 1 to", "disallow", n.run(`\["(.*?)"\]`, "authority", "check")[1])
	for range 2 {
		leaves(strings.Replace(edited, `"] #`, `", "`+inbox+`"] #`, 1), "now votes to allow", "allow", inbox)
	}
	n.run("is a pattern", "authority", "allow", "127.0.0.1:*")
	n.run("still allows it", "authority", "disallow", inbox)
	leaves(read(), "error.*only by the pattern", "disallow", inbox)
	leaves(edited, "off the list", "disallow", "127.0.0.1:*")

	n.run("Witnesses named", "authority", "witness", keys.Generate().ID().String())
	leaves(read(), "error.*nothing was changed: the authority refuses.*needs a restart", "allow", inbox)
}
