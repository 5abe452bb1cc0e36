package deque

import (
	"testing"

	"pgregory.net/rapid"

	_ "lanternpost/internal/testkit/seeded"
)

func TestDequeMatchesASlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var d Deque[int]
		var model []int
		for i, op := range rapid.SliceOfN(rapid.IntRange(0, 5), 0, 300).Draw(t, "operations") {
			switch {
			case op < 3:
				d.Push(i)
				model = append(model, i)
			case op == 3:
				d.Shrink()
			case len(model) > 0:
				if got := d.Pop(); got != model[0] {
					t.Fatalf("popped %d, want %d", got, model[0])
				}
				model = model[1:]
			}
			if d.Len() != len(model) {
				t.Fatalf("length %d, want %d", d.Len(), len(model))
			}
			for place, want := range model {
				if got := *d.At(place); got != want {
					t.Fatalf("item %d is %d, want %d", place, got, want)
				}
			}
		}
	})
}
