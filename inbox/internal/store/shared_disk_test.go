package store

import (
	"log/slog"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

const oneDisksRoom = 100 << 20

// onOneDisk is a shard of a lone store.
type onOneDisk struct{ kv.DB }

func (onOneDisk) Free() (int64, error) { return roomy.Reserve + oneDisksRoom, nil }

func TestShardsOnOneDiskCountItsRoomOnce(t *testing.T) {
	options := Options{Limits: roomy, Clocks: SystemClocks(), Logger: slog.New(slog.DiscardHandler)}
	store := testkit.Must(Open(t.Context(), []kv.DB{onOneDisk{newMemory()}, onOneDisk{newMemory()}}, options))
	defer store.Close()
	if room := testkit.Must(store.Status(t.Context())).Room; room != oneDisksRoom {
		t.Errorf("the room is %d", room)
	}
}
