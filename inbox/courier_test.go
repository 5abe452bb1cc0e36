package inbox

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type delivery func()

func (d delivery) deliver() { d() }

func TestALoneAnswerLeavesAtOnceAndACrowdAfterOneGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := courier{crew: new(crew)}
		defer c.crew.release(true)
		for _, crowd := range []int{1, promptAnswers, 1000, 1} {
			var delivered atomic.Int64
			for range crowd {
				c.post(delivery(func() { delivered.Add(1) }))
			}
			if synctest.Wait(); delivered.Load() != int64(min(crowd, promptAnswers)) {
				t.Errorf("%d of %d left at once", delivered.Load(), crowd)
			}
			time.Sleep(roundGap)
			if synctest.Wait(); delivered.Load() != int64(crowd) {
				t.Errorf("%d of %d left after the gap", delivered.Load(), crowd)
			}
			time.Sleep(roundGap)
		}
	})
}

func TestSourcesThatDoNotReadHoldUpOthersAnswersOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, reading := courier{crew: new(crew)}, make(chan struct{})
		defer c.crew.release(true)
		defer close(reading)
		var delivered atomic.Int64
		for range 500 {
			c.post(delivery(func() { <-reading }))
			c.post(delivery(func() { delivered.Add(1) }))
		}
		time.Sleep(roundGap + roundPatience)
		if synctest.Wait(); delivered.Load() != 500 {
			t.Errorf("%d of 500 answers have left", delivered.Load())
		}
	})
}
