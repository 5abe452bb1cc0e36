package fields

import (
	"maps"
	"strings"
	"testing"
)

func TestFieldsComeBackUpToTheFirstThatIsCutShort(t *testing.T) {
	long := strings.Repeat("x", 300)
	list := List("").With(7, "").With(255, long).With(1, "one")
	if got := maps.Collect(list.All()); !maps.Equal(got, map[uint8]string{7: "", 255: long, 1: "one"}) {
		t.Errorf("got %v", got)
	}
	if got := maps.Collect(list[:len(list)-1].All()); len(got) != 2 {
		t.Errorf("a list that was cut gave %v", got)
	}
}

func FuzzList(f *testing.F) {
	f.Add(string(List("").With(1, "one").With(2, "")))
	f.Fuzz(func(t *testing.T, data string) {
		var again List
		for tag, value := range List(data).All() {
			again = again.With(tag, value)
		}
		if len(again) > len(data) || !maps.Equal(maps.Collect(again.All()), maps.Collect(List(data).All())) {
			t.Fatalf("%q came back as %q", data, again)
		}
	})
}
