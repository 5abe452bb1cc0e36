package main

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Plain `go test -race` crashes here. Once it no longer does, this command can go.
func TestManyThreadsOfABubbleRunTimersThatAreDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all sync.WaitGroup
		for range 16 {
			all.Go(func() {
				ticks := time.NewTicker(time.Second)
				defer ticks.Stop()
				for range 20_000 {
					time.Sleep(time.Second)
					if tick := <-ticks.C; !tick.Equal(time.Now()) {
						t.Errorf("a tick is %v old", time.Since(tick))
					}
				}
			})
		}
		all.Wait()
	})
}
