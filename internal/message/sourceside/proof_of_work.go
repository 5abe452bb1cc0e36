package sourceside

import (
	"cmp"
	"math/rand/v2"
	"time"
)

// workRate is the hashes a second of a slow phone. A faster device waits as long as that
// one would have worked, so that the time of its answer does not tell it apart.
const workRate = 1 << 21

// meetChallenge does the work that the inbox last asked for, if any. It counts on from the last
// answer, which will often do for a higher price too. The first count starts at random, so
// that a nonce does not say how many were tried.
func (ch *channel) meetChallenge() {
	ch.mu.Lock()
	challenge, state := ch.challenge, ch.state
	ch.challenge = nil
	ch.mu.Unlock()
	if challenge == nil {
		return
	}
	first, began := cmp.Or(state.Work, rand.Uint64()), time.Now()
	nonce, err := challenge.Solve(ch.ctx, state.ID(), first)
	if err != nil {
		return
	}
	select {
	case <-time.After(time.Duration(nonce-first)*time.Second/workRate - time.Since(began)):
	case <-ch.ctx.Done():
	}
	ch.mu.Lock()
	defer ch.mu.Unlock()
	ch.state.Work = nonce
}
