package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/lab/testkit"
	"lanternpost/lanterntest"
)

func TestAnAuthorityWithoutAConsensusIsNotWell(t *testing.T) {
	n := newsroom{T: t, dir: t.TempDir()}
	n.run("Wrote authority", "authority", "init", "--address", testkit.ServerAddress(), "--peer-address", testkit.ServerAddress())
	n.run("has 1 authorities", "authority", "found", "member.toml", "--relays", "3", "--private-network", "--shared-subnets",
		"--destination", keys.Generate().ID().String()+"@127.0.0.1:1")
	n.run(`destinations +\["127.0.0.1:1"\]`, "authority", "check")
	n.start("authority")
	testkit.Eventually(t, "an answer", func() bool {
		output, _ := n.command("authority", "status").Output()
		return len(output) > 0 && !bytes.Contains(output, []byte("refused"))
	})
	n.run("error", "authority", "status")
}

func TestReplacingAnAuthorityWritesANetworkFileWithEntries(t *testing.T) {
	n, old := newsroom{T: t, dir: t.TempDir()}, testkit.Must(network.Load(lanterntest.New(t).NetworkFile))[0]
	member := "key = '" + old.ID.String() + "'\naddress = '" + old.Address + "'\npeer_address = '127.0.0.1:1'\n"
	n.check(os.WriteFile(filepath.Join(n.dir, "old.toml"), []byte(member), 0o600))
	n.run("has 1 authorities", "authority", "found", "old.toml", "--relays", "3", "--destination", "127.0.0.1:1")
	key := n.run(`authority (\w+)`, "authority", "init", "--dir", "new", "--address", "127.0.0.1:2", "--peer-address", "127.0.0.1:3")[1]
	n.run("names the new authority", "authority", "replace", old.ID.String(), "new/member.toml")
	if file := testkit.Must(network.Read(filepath.Join(n.dir, "network.toml"))); len(file.Entries) == 0 || file.Epoch == 0 || file.Authorities[0].ID.String() != key {
		t.Errorf("it wrote %+v", file)
	}
}
