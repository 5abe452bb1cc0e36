package sourceside

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAFileTakesTheExitThatShouldEndItSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now := time.Now()
		moving := func(second bool, since time.Duration) *transfer {
			return &transfer{way: way{second: second}, jobs: []*job{{size: 500_000, began: now.Add(-since)}}}
		}
		for name, c := range map[string]struct {
			first     speed
			transfers []*transfer
			second    bool
		}{
			"nothing is known":            {},
			"the first is busy":           {transfers: []*transfer{moving(false, 0)}, second: true},
			"the first was slow":          {first: speed{300_000, now}, second: true},
			"it was slow long ago":        {first: speed{300_000, now.Add(-speedLasts)}},
			"it was slow, but stands by":  {first: speed{300_000, now}, transfers: []*transfer{{}}},
			"a file crawls at the second": {transfers: []*transfer{moving(false, 0), moving(false, 0), moving(true, 10*time.Second)}},
		} {
			for _, offered := range []bool{false, true} {
				s := &Stream{transfers: c.transfers, speeds: map[way]speed{{}: c.first}}
				s.route.SecondExit = &SecondExit{Offered: func() bool { return offered }}
				if got := s.takesSecondExit(false); got != (c.second && offered) {
					t.Errorf("%s: took the second exit: %v; it was offered: %v", name, got, offered)
				}
			}
		}
	})
}
