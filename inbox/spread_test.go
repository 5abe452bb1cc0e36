package inbox

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// Each process acts on what the others had a round ago, as it does in life.
func TestProcessesComeToBeEquallyFullAndThenRest(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		var all []presence
		total, room := 0, 0
		for range rapid.IntRange(2, 16).Draw(t, "processes") {
			p := presence{room: rapid.SampledFrom([]int{25_000, 50_000}).Draw(t, "room"), load: rapid.SampledFrom([]int{0, 1, 3, 40, 2000, 25_000}).Draw(t, "load")}
			all, total, room = append(all, p), total+p.load, room+p.room
		}
		heard, moved := slices.Clone(all), 0
		for range 60 {
			next := slices.Clone(all)
			moved = 0
			for i := range all {
				for j, count := range gifts(all[i], slices.Delete(slices.Clone(heard), i, i+1)) {
					if j >= i {
						j++
					}
					next[i].load, next[j].load, moved = next[i].load-count, next[j].load+count, moved+count
				}
			}
			heard, all = all, next
		}
		for _, p := range all {
			if share := float64(total) * float64(p.room) / float64(room); p.load < 0 || float64(p.load) > share*1.12+1 || moved > 0 {
				t.Fatalf("%d streams still move, and the loads are %v", moved, all)
			}
		}
	})
}

func FuzzPresence(f *testing.F) {
	f.Add(presence{"name", "inbox.test:1", 3, 4, 5, doors{"", "inbox.test:2"}}.String() + " a later version's words")
	f.Add(presence{name: "name"}.String())
	f.Add("e 3 4\xab@inbox.test:1")
	f.Fuzz(func(t *testing.T, text string) {
		if p, ok := parsePresence(text); ok {
			if again, _ := parsePresence(p.String()); again != p {
				t.Errorf("%v became %v", p, again)
			}
		}
	})
}
