package engine

import (
	"errors"
	"fmt"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
)

var errReplay = errors.New("the agreement engine failed while it replayed its write-ahead log")

// reactor is CometBFT's, with a Start that does not panic. CometBFT panics if a write
// fails, and recovers from that by itself only once it has replayed its write-ahead log.
type reactor struct {
	*cmtconsensus.Reactor
	machine *cmtconsensus.State
	ticker  cmtconsensus.TimeoutTicker // the machine's
}

// Start implements p2p.Reactor.
func (r *reactor) Start() error {
	failure := r.attempt(r.Reactor.Start)
	if !errors.Is(failure, errReplay) {
		return failure
	}
	// Only the machine's main loop closes the log, so it has to start before it can stop. Without
	// a key the only write left is the commit, which a machine tries once.
	r.machine.SetPrivValidator(nil)
	for range 2 {
		if r.attempt(r.machine.OnStart) == nil {
			return errors.Join(failure, r.Stop())
		}
	}
	return failure
}

// attempt turns a panic in start into errReplay. Each start needs a ticker of its own.
func (r *reactor) attempt(start func() error) (err error) {
	r.ticker = cmtconsensus.NewTimeoutTicker()
	r.machine.SetTimeoutTicker(r.ticker)
	defer func() {
		if cause := recover(); cause != nil {
			err = errors.Join(fmt.Errorf("%w: %.300v", errReplay, cause), r.ticker.Stop())
		}
	}()
	return start()
}
