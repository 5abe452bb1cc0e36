package lanternpost

import (
	"sync"
	"time"
)

// tellWaitForTurn tells of a long wait until stop returns. It repeats itself, since a connection that moves on meanwhile says that nothing is awaited.
func tellWaitForTurn(tell func(Holdup)) (stop func()) {
	over := make(chan struct{})
	var telling sync.WaitGroup
	telling.Go(func() {
		for told := false; ; told = true {
			select {
			case <-time.After(3 * time.Second):
				tell(Holdup{Awaits: AwaitsTurn})
			case <-over:
				if told {
					tell(Holdup{})
				}
				return
			}
		}
	})
	return func() { close(over); telling.Wait() }
}
