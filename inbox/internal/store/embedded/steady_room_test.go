package embedded

import (
	"testing"

	"lanternpost/internal/testkit"
)

// The store keeps a part of its room for chat. That means nothing if the room can leap down by itself.
func TestFlushesAndCompactionsTakeNoRoom(t *testing.T) {
	const blobs, slack = 120, 12 << 20
	db := testkit.Must(newDisk(t, 1000<<20).open())
	defer db.Close()
	expected := testkit.Must(db.Free())
	look := func() {
		if missing := expected - testkit.Must(db.Free()); missing > slack {
			t.Fatalf("%d MiB of the room are missing", missing>>20)
		}
	}
	for blob := range blobs {
		testkit.Must(0, change(t, db, blob, true))
		expected -= 2 << 20 // for itself, and for rewriting it
		look()
	}
	reclaimed := make(chan error, 1)
	go func() { reclaimed <- db.Reclaim(t.Context()) }()
	defer func() { testkit.Must(0, <-reclaimed) }()
	for len(reclaimed) == 0 {
		look()
	}
	testkit.Eventually(t, "the room to be no more than it is", func() bool { return testkit.Must(db.Free()) < expected+slack })
}
