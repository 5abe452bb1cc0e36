package inbox

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestABookmarkComesBackFromJSONUnchanged(t *testing.T) {
	for _, step := range []int{1, 20, 200, cursorsApart - 1, 2 * cursorsApart} {
		var place Bookmark
		random, cursor := rand.New(rand.NewPCG(1, 59)), Cursor(1<<50)
		for range 600 {
			cursor += 1 + Cursor(random.IntN(step))
			place.Pass(cursor)
			var stored Bookmark
			if check(json.Unmarshal(must(json.Marshal(place)), &stored)); !reflect.DeepEqual(stored, place) {
				t.Fatalf("%v came back as %v", place, stored)
			}
		}
	}
}

func TestEachStoredFormOfABookmarksEndsOpens(t *testing.T) {
	for text, grain := range map[string]divisors{`[301,0,1]`: byDatabase, `"EAABrAI="`: byWriter, `"~EACWwwA"`: byWriter} {
		var ends stretchEnds
		if check(json.Unmarshal([]byte(text), &ends)); !bytes.Equal(ends, packEnds(grain, []Cursor{0, 1, 301})) {
			t.Errorf("%s opens as %v", text, ends)
		}
	}
	for _, text := range []string{`"~"`, `"~!"`, `"~EAA"`, `"~EAE"`, `"~EAAAAAAAAAAA//////////////8"`} {
		if json.Unmarshal([]byte(text), new(stretchEnds)) == nil {
			t.Errorf("%s opens", text)
		}
	}
}

func FuzzBookmarkEnds(f *testing.F) {
	for _, text := range []string{`[301,0,1]`, `"EAABrAI="`, `"~EACWwwA"`} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var first, second stretchEnds
		if json.Unmarshal(text, &first) != nil {
			return
		}
		again, err := json.Marshal(first)
		if err != nil { // only the earlier forms can hold a step that is past all cursors
			return
		}
		check(json.Unmarshal(again, &second))
		d, ends := first.unpack()
		if got, gotEnds := second.unpack(); got != d || !slices.Equal(gotEnds, ends) {
			t.Errorf("%v came back as %v", first, second)
		}
	})
}
