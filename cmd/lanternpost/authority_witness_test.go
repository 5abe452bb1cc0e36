package main

import (
	"path/filepath"
	"slices"
	"testing"

	"lanternpost/internal/authority"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

func TestFoundersNameWitnessesByTheKeysThatRelayInitPrints(t *testing.T) {
	n, other := newsroom{T: t, dir: t.TempDir()}, keys.Generate().ID().String()
	n.run("error.*has no charter.toml", "authority", "witness", other)
	n.run("Wrote authority", "authority", "init", "--address", "127.0.0.1:1", "--peer-address", "127.0.0.1:2")
	n.run("authority witness KEY", "authority", "found", "member.toml", "--relays", "3", "--destination", "127.0.0.1:3")
	key := n.run(`for relay (\w+)`, "relay", "init", "-c", "relay/relay.toml", "--network", "network.toml", "--bandwidth", "20Mbit/s")[1]
	n.run("named: 2", "authority", "witness", key, other, key)
	n.run("named: 1", "authority", "witness", "--remove", other)
	n.run("error.*does not name", "authority", "witness", "--remove", other)
	charter := testkit.Must(authority.LoadCharter(filepath.Join(n.dir, authority.CharterFile)))
	if !slices.Equal(charter.Witnesses, []keys.ID{testkit.Must(keys.ParseID(key))}) {
		t.Errorf("the charter names %v", charter.Witnesses)
	}
}
