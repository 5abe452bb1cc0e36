package main

import (
	"strings"
	"testing"
)

func TestTheRulesHoldAndEachMutantFails(t *testing.T) {
	for _, c := range checks() {
		if strings.HasPrefix(c.name, "long/") {
			continue
		}
		t.Run(c.name, func(t *testing.T) {
			r := c.search()
			if r.verdict != c.want {
				t.Errorf("it ends with %q, and not %q:\n%s", r.verdict, c.want, strings.Join(r.trace, "\n"))
			} else if c.want == holds && r.moves != c.moves {
				t.Errorf("it comes to only %d of its %d moves", r.moves, c.moves)
			}
		})
	}
}
