package store

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyACrowdOfSourcesWaitsForCompany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Store{ctx: t.Context(), urgent: make(chan *operation, 9), small: make(chan *operation, 9), bulk: make(chan *operation, 9)}
		var gathering <-chan time.Time
		for i, step := range []struct {
			urgent, small, bulk int // arrive
			taken               int
			wait                time.Duration
		}{
			{0, 1, 0, 1, 0}, {0, 1, 0, 1, 0}, // a lone source
			{0, 2, 0, 2, 0}, {1, 3, 0, 1, 0}, {0, 0, 0, 3, gatherFor}, // a crowd, which the service passes
			{0, 1, 0, 1, gatherFor}, {0, 1, 0, 1, 0}, // and which then leaves
			{0, 1, 1, 2, 0}, {0, 1, 1, 2, 0}, // a fast upload
		} {
			for range step.urgent {
				s.urgent <- &operation{}
			}
			for range step.small {
				s.small <- &operation{}
			}
			for range step.bulk {
				s.bulk <- &operation{bytes: groupBytes / 2}
			}
			var group []*operation
			start := time.Now()
			group, gathering = s.nextGroup(gathering)
			if len(group) != step.taken || time.Since(start) != step.wait {
				t.Errorf("step %d took %d after %v", i, len(group), time.Since(start))
			}
		}
	})
}
