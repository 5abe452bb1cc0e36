package main

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternpost/internal/authority"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestAnAuthorityWithoutAConsensusIsNotWell(t *testing.T) {
	n := newsroom{T: t, dir: t.TempDir()}
	n.run("Wrote authority", "authority", "init", "--address", testkit.ServerAddress(), "--peer-address", testkit.ServerAddress())
	n.run("has 1 authorities", "authority", "found", "member.toml", "--relays", "3", "--test-network", "--shared-subnets",
		"--destination", keys.Generate().ID().String()+"@127.0.0.1:1")
	n.run(`destinations +\["127.0.0.1:1"\]`, "authority", "check")
	n.start("authority")
	testkit.Eventually(t, "an answer", func() bool {
		output, _ := n.command("authority", "status").Output()
		return len(output) > 0 && !bytes.Contains(output, []byte("refused"))
	})
	n.run("error", "authority", "status")
}

// The new member signs nothing until the handover, so a file that named it might find no quorum among a header's signatures.
func TestReplacingAnAuthorityWritesANetworkFileThatWorksAtOnce(t *testing.T) {
	running := lanterntest.New(t).NetworkFile
	n, inForce := newsroom{T: t, dir: t.TempDir()}, testkit.Must(network.Load(running))
	member := "key = '" + inForce[0].ID.String() + "'\naddress = '" + inForce[0].Address + "'\npeer_address = '127.0.0.1:1'\n"
	n.check(os.WriteFile(filepath.Join(n.dir, "old.toml"), []byte(member), 0o600))
	n.run("Wrote authority", "authority", "init", "--dir", "other", "--address", "127.0.0.1:4", "--peer-address", "127.0.0.1:5")
	n.run("has 2 authorities", "authority", "found", "old.toml", "other/member.toml", "--relays", "3", "--destination", "127.0.0.1:1")
	path := filepath.Join(n.dir, "network.toml")
	n.check(network.File{Authorities: inForce}.Save(path))
	key := n.run(`authority (\w+)`, "authority", "init", "--dir", "new", "--address", "127.0.0.1:2", "--peer-address", "127.0.0.1:3")[1]
	n.run("works before and after", "authority", "replace", inForce[0].ID.String(), "new/member.toml")
	n.run("Witnesses named", "authority", "witness", key)
	if file := testkit.Must(network.Read(path)); len(file.Entries) == 0 || file.Epoch == 0 || !slices.Equal(file.Authorities, inForce) {
		t.Errorf("it wrote %+v", file)
	}
	if charter := testkit.Must(authority.LoadCharter(filepath.Join(n.dir, "charter.toml"))); charter.Members[0].Key.String() != key {
		t.Errorf("the charter has %+v", charter.Members)
	}
}

func TestTheOnlyAuthorityIsNotReplacedInOneStep(t *testing.T) {
	n := newsroom{T: t, dir: t.TempDir()}
	key := n.run(`authority (\w+)`, "authority", "init", "--address", "127.0.0.1:2", "--peer-address", "127.0.0.1:3")[1]
	n.run("has 1 authorities", "authority", "found", "member.toml", "--relays", "3", "--destination", "127.0.0.1:1")
	n.run("Wrote authority", "authority", "init", "--dir", "new", "--address", "127.0.0.1:4", "--peer-address", "127.0.0.1:5")
	n.run("error.*add the new one", "authority", "replace", key, "new/member.toml")
}
