package inbox

import (
	"testing"
	"testing/synctest"
)

func TestACrewStartsEveryJobAtOnceAndKeepsFewGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // which fails if one outlives it
		var c crew
		for range 2 {
			started, finish := make(chan bool), make(chan bool)
			for range 2 * mostIdleHands {
				c.run(func() { started <- true; <-finish })
				<-started
			}
			close(finish)
			if synctest.Wait(); len(c.idle) != mostIdleHands {
				t.Errorf("it keeps %d", len(c.idle))
			}
		}
		c.release(true)
		c.run(func() {})
	})
}
