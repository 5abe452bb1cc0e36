package replica

import (
	"encoding/json"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/replica/mesh"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

func TestOthersCanRaiseAMachinesSettingsAndOnlyItselfLowerThem(t *testing.T) {
	config := Config{Chart: firstChart, Files: vfs.NewMem(), Logger: quiet, Settings: mesh.Settings{1}}
	h := listener(config)
	h.mesh = testkit.Must(mesh.New(mesh.Config{Identity: keys.Generate()}))
	hearsay := func(machine int, retention int64) {
		h.hear(testkit.Must(json.Marshal(gossip{From: 1, Settings: map[int]mesh.Settings{machine: {retention}}})))
	}
	want := func(retention int64, unknown int) {
		t.Helper()
		if got := h.Agreement(); got.Largest[0] != retention || len(got.Unknown) != unknown {
			t.Fatalf("got %+v, want %d with %d unknown", got, retention, unknown)
		}
	}
	hearsay(0, 99)
	hearsay(3, 99)
	want(1, 2)
	h.takeSettings(1, mesh.Settings{2})
	h.takeSettings(2, mesh.Settings{3})
	want(3, 0)
	hearsay(2, 90) // raised while this machine was away
	hearsay(2, 3)
	want(90, 0)
	testkit.Must(0, h.save())
	h = listener(config)
	want(90, 0)
	h.takeSettings(2, mesh.Settings{3})
	want(3, 0)
}

func TestALinkThatMayBeOldDoesNotHideALongerRetention(t *testing.T) {
	h := listener(Config{Chart: firstChart, Files: vfs.NewMem(), Logger: quiet}) // which seems to reach every machine
	h.takeSettings(2, mesh.Settings{3})
	for _, retention := range []int64{90, 3} {
		h.hear(testkit.Must(json.Marshal(gossip{From: 1, Settings: map[int]mesh.Settings{2: {retention}}})))
		if got := h.Agreement(); got.Largest[0] != retention || got.Told[2][0] != 3 {
			t.Errorf("after a word of %d, got %+v", retention, got)
		}
	}
}
