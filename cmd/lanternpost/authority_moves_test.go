package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternpost/internal/directory/network"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestANetworkFileIsRenewedAfterEveryAuthorityHasMoved(t *testing.T) {
	t.Parallel()
	n, running := newsroom{T: t, dir: t.TempDir()}, lanterntest.New(t).NetworkFile
	path := filepath.Join(n.dir, "network.toml")
	n.run("now names", "network-file", "--network", running, "--out", path)
	file := testkit.Must(network.Read(path))
	inForce := slices.Clone(file.Authorities)
	for i := range file.Authorities {
		file.Authorities[i].Address = "127.0.0.1:1"
	}
	file.Epoch = 0 // it is from before the network last named the addresses
	n.check(file.Save(path))
	n.run("now names", "network-file", "--network", path)
	if renewed := testkit.Must(network.Read(path)); len(renewed.Entries) == 0 || renewed.Epoch == 0 || len(renewed.Authorities) != len(inForce) {
		t.Errorf("it wrote %+v", renewed)
	}
}

func TestReplacingAFounderSaysThatRelaysNeedTheNewFile(t *testing.T) {
	t.Parallel()
	n := newsroom{T: t, dir: t.TempDir()}
	var key string
	for _, name := range []string{"one", "new", "two"} {
		key = n.run(`authority (\w+)`, "authority", "init", "--dir", name, "--address", testkit.ServerAddress(), "--peer-address", testkit.ServerAddress())[1]
	}
	n.run("has 2 authorities", "authority", "found", "one/member.toml", "two/member.toml", "--relays", "3", "--destination", "127.0.0.1:1")
	n.run("give the new network.toml to every relay", "authority", "replace", key, "new/member.toml")
}

func TestAnAuthorityIsRestoredFromItsKey(t *testing.T) {
	t.Parallel()
	n := newsroom{T: t, dir: t.TempDir()}
	initialize := []string{"authority", "init", "--address", "127.0.0.1:2", "--peer-address", "127.0.0.1:3"}
	key := n.run(`authority (\w+)`, initialize...)[1]
	n.run("error.*exists", initialize...)
	for _, name := range []string{"authority.toml", "member.toml"} {
		n.check(os.Remove(filepath.Join(n.dir, name)))
	}
	n.run("Wrote authority "+key, initialize...)
}

func TestAnAuthorityDoesNotTakeAnInboxsKey(t *testing.T) {
	t.Parallel()
	n := newsroom{T: t, dir: t.TempDir()}
	n.run("@", "inbox", "--dir", "tips", "init", "--address", "127.0.0.1:1")
	n.run("error.*is an inbox's", "authority", "init", "--dir", "tips", "--address", "127.0.0.1:2", "--peer-address", "127.0.0.1:3")
}

func TestAnInboxNeitherTakesNorErasesAnAuthoritysKey(t *testing.T) {
	t.Parallel()
	n := newsroom{T: t, dir: t.TempDir()}
	n.run("Wrote authority", "authority", "init", "--dir", "host", "--address", "127.0.0.1:2", "--peer-address", "127.0.0.1:3")
	n.run("error.*is an authority's", "inbox", "--dir", "host", "init", "--address", "127.0.0.1:1")

	// An earlier release let the two share a folder.
	n.run("@", "inbox", "--dir", "tips", "init", "--address", "127.0.0.1:1")
	testkit.Must(0, os.Rename(filepath.Join(n.dir, "host", "authority.toml"), filepath.Join(n.dir, "tips", "authority.toml")))
	n.run("error.*is an authority's", "inbox", "--dir", "tips", "rotate-key")
}
