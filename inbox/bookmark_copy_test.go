package inbox

import (
	"encoding/json"
	"math/rand/v2"
	"testing"
)

// A service passes a page in a copy of its bookmark, fails to commit, and tries again from the original.
func TestPassingLeavesABookmarksCopiesAlone(t *testing.T) {
	for _, stored := range []string{`{}`, `{"after":150,"read":[[900000,900100],[100,150]]}`} {
		var place Bookmark
		check(json.Unmarshal([]byte(stored), &place))
		random, cursor := rand.New(rand.NewPCG(1, 43)), Cursor(200)
		for range 500 {
			cursor += 1 + Cursor(random.IntN(200)+random.IntN(5)/4*cursorsApart)
			if 900000 <= cursor && cursor <= 900100 {
				continue
			}
			before, attempt := string(must(json.Marshal(place))), place
			attempt.Pass(cursor)
			if after := string(must(json.Marshal(place))); after != before || !place.Pass(cursor) {
				t.Fatalf("a copy passed %d, which turned the original from %s into %s", cursor, before, after)
			}
		}
	}
}
