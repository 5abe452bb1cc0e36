package store

import (
	"testing"
	"testing/synctest"
	"time"
	"unicode"
)

func TestOnlyACrowdOfSourcesWaitsForCompany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGrouper()
		for i, step := range []struct {
			arrive string // a letter is a source, a capital its large write, and a dot the service
			taken  int
			wait   time.Duration
		}{
			{"a", 1, 0}, {"a", 1, 0}, {"a", 1, 0}, // a lone source
			{"b", 1, 0}, {".abc", 1, 0}, {"", 3, gatherFor}, // a crowd, which the service passes
			{"c", 1, gatherFor}, {"c", 1, 0}, // and which then leaves
			{"aB", 2, 0}, {"aB", 2, 0}, // a fast upload
		} {
			for _, who := range step.arrive {
				op := &operation{}
				if unicode.IsLetter(who) {
					op.source[0] = byte(who)
				}
				if unicode.IsUpper(who) {
					op.bytes = groupBytes / 2
				}
				g.queueFor(op) <- op
			}
			start := time.Now()
			if group := g.next(nil); len(group) != step.taken || time.Since(start) != step.wait {
				t.Errorf("step %d took %d after %v", i, len(group), time.Since(start))
			}
		}
	})
}
