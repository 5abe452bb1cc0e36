package inbox

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/kv"
)

// Each writer has a remainder of its own, and a dump lacks one writer's last commits.
func TestABookmarkKnowsAHoleInAnyWritersCursors(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 47))
	for databases := Cursor(1); databases <= store.MaxDatabases; databases++ {
		writers := databases * store.WritersOfSeveral
		if databases == 1 {
			writers = kv.Lanes + kv.Seats
		}
		for _, step := range []int{1, int(writers)} {
			var log []Cursor
			for cursor := Cursor(1 << 50); len(log) < 2000; log = append(log, cursor) {
				cursor += 1 + Cursor(random.IntN(step))
			}
			hole := log[100+random.IntN(100)]
			lacks := func(cursor Cursor) bool { return cursor >= hole && cursor%writers == hole%writers }
			var first, place Bookmark
			for _, cursor := range log {
				if !lacks(cursor) {
					first.Pass(cursor)
				}
			}
			check(json.Unmarshal(must(json.Marshal(first)), &place))
			place.Rewind(&LostError{})
			for _, cursor := range log {
				if isNew := place.Pass(cursor); isNew != lacks(cursor) {
					t.Fatalf("with %d databases and a hole at %d, the bookmark says of %d that new is %v", databases, hole, cursor, isNew)
				}
			}
		}
	}
}

func TestABookmarkThatListsItsEndsRepeatsNothing(t *testing.T) {
	var place Bookmark
	check(json.Unmarshal([]byte(`{"after":0,"read":[[1000,1099]],"ends":{"1000":[99,98,97,96,95,94,93,92,91,90,89,88,87,86,85,84,83,82,81,80]}}`), &place))
	for cursor := Cursor(1000); cursor < 1200; cursor++ {
		if isNew := place.Pass(cursor); isNew != (cursor >= 1100) {
			t.Fatalf("the bookmark says of %d that new is %v", cursor, isNew)
		}
		check(json.Unmarshal(must(json.Marshal(place)), &place))
	}
}
