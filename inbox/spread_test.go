package inbox

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/message"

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
	f.Add(presence{"name", "inbox.test:1", 3, 4, 5, 1, 2, doors{"", "inbox.test:2"}, lateShards{6, 7}}.String() + " a later version's words")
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

func TestASourceIsToldFirstOfAMachineInEachOtherZone(t *testing.T) {
	p, zones := newPeers("a1:1", 1), map[string]string{"a1:1": "a"}
	for _, name := range strings.Fields("a2 a3 a4 b1 b2 b3 c1") {
		p.others[name], zones[name+":1"] = &peer{presence: presence{place: name + ":1"}, heardAt: time.Now().Add(time.Hour)}, name[:1]
	}
	p.noteZones(zones)
	for range 50 {
		told := strings.Fields(string(p.spares().Get(message.TagPlaces)))
		if len(told) != 3 || told[0][0]+told[1][0] != 'b'+'c' {
			t.Fatalf("it is told of %q", told)
		} else if way := strings.Fields(string(p.wayTo("b1:1").Get(message.TagPlaces))); len(way) != 3 || way[0] != "b1:1" || way[1][0]+way[2][0] != 'a'+'c' {
			t.Fatalf("it is sent to %q", way)
		}
	}
}

func TestNoStreamIsSentToAMachineThatHasJustFallenQuiet(t *testing.T) {
	p, own := newPeers("a:1", 1), presence{load: 100, room: 1000}
	p.others["b"] = &peer{presence: presence{place: "b:1", room: 1000}, heardAt: time.Now().Add(time.Hour)}
	if usual, hung := p.plan(own, 0).gifts, p.plan(own, 0, "b:1").gifts; len(usual) == 0 || len(hung) > 0 {
		t.Errorf("it is sent %d streams, and %d once it is quiet", len(usual), len(hung))
	}
}
