package route

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestNewsThatNobodyWaitsForCostsNoMoreWritesAmongMoreMachines(t *testing.T) {
	for _, machines := range []int{3, 12, 28} {
		synctest.Test(t, func(t *testing.T) {
			const notices = 200
			var frames atomic.Int64
			routers, heard := make([]*Router, machines), make([]atomic.Int64, machines)
			for place := range routers {
				routers[place] = among(machines, place)
			}
			for from, r := range routers {
				r.Start(func(to int, class Class, frame []byte) {
					if from == 0 && len(frame) > headerBytes {
						frames.Add(1)
					}
					routers[to].Receive(from, class, frame)
				}, func(_ int, news []byte) {
					if news != nil && news[0] != byte(heard[from].Add(1)) {
						t.Errorf("machine %d of %d has heard news out of order", from, machines)
					}
				})
				defer r.Close()
			}
			time.Sleep(2*tick + tick/4)
			frames.Store(0)
			for number := range notices {
				routers[0].Publish(0, []byte{byte(number + 1)}, Machines{})
				time.Sleep(time.Second / notices)
			}
			time.Sleep(min(tick, time.Duration(machines)*quietShare))
			if synctest.Wait(); heard[machines-1].Load() != notices || frames.Load() > 300 {
				t.Errorf("among %d, %d notices came in time, in %d frames", machines, heard[machines-1].Load(), frames.Load())
			}
			routers[0].Publish(0, []byte{notices + 1}, Machines{}.With(2))
			if synctest.Wait(); heard[1].Load() != notices || heard[2].Load() != notices+1 {
				t.Errorf("among %d, the one that waits has %d notices, and another %d", machines, heard[2].Load(), heard[1].Load())
			}
		})
	}
}
