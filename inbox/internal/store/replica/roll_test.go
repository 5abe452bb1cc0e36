package replica

import (
	"strings"
	"testing"
)

const backupsOrigin = 7

// answersOf takes a word for each machine, with a letter for each group: restored and unused, of another backup,
// gone on from this backup, empty, or - for no answer. The founders count the machines and the groups.
func answersOf(words string) (answers []survey) {
	for machine, word := range strings.Fields(words) {
		groups := map[int]Status{}
		for group, letter := range word {
			origin, founder := uint64(backupsOrigin+group), uint64(10*(machine+1)+group)
			kinds := map[rune]Status{'r': {Origin: origin, Unused: founder}, 'a': {Unused: founder}, 'g': {Origin: origin}, 'e': {Empty: true}}
			if status, answered := kinds[letter]; answered {
				groups[group] = status
			}
		}
		answers = append(answers, survey{Groups: groups})
	}
	return answers
}

func TestARestoreBeginsInEveryGroupOrInNone(t *testing.T) {
	c := Config{Restore: &Restore{Origin: backupsOrigin}, Chart: Chart{First: [][3]int{{0, 1, 2}, {2, 3, 4}, {0, 1, 2}}}}
	for name, want := range map[string]struct {
		machines      string
		fourthsRoll   []uint64
		begins, split bool
	}{
		"all are restored":                  {machines: "r-r r-r rrr -r- -r-", begins: true},
		"one is left out":                   {machines: "r-r r-r ggg -r- -r-", begins: true},
		"one of each group is left out":     {machines: "r-r g-g rrr -r- -g-", begins: true},
		"the others are empty":              {machines: "r-r e-e eee -r- -e-", begins: true},
		"a group is wholly empty":           {machines: "r-r r-r eee -e- -e-"},
		"an empty one would choose":         {machines: "r-r r-r rrr -e- -g-"},
		"two have yet to start":             {machines: "r-r r-r rrr --- ---"},
		"two are restored again":            {machines: "r-r r-r ggg -g- -g-", fourthsRoll: []uint64{1, 2}, split: true},
		"two have another backup":           {machines: "r-r r-r rrr -a- -a-", split: true},
		"one is restored again":             {machines: "r-r g-g ggg -g- -g-", fourthsRoll: []uint64{1, 2}},
		"that one is being refilled":        {machines: "r-e g-g ggg -g- -g-"},
		"that one has been refilled":        {machines: "r-g g-g ggg -g- -g-"},
		"another has seen all, and begun":   {machines: "r-r r-r --- -g- -g-", fourthsRoll: []uint64{10, 12, 20, 22, 41, 51}, begins: true},
		"the others begin without this one": {machines: "r-r r-r rgr -g- -g-", fourthsRoll: []uint64{20, 22, 30, 32, 41, 51}},
	} {
		answers := answersOf(want.machines)
		answers[3].Roll = want.fourthsRoll
		if roll, split := c.judgeRestore(answers); (roll != nil) != want.begins || split != want.split {
			t.Errorf("%s: the roll is %v, and split is %v", name, roll, split)
		}
	}
}
