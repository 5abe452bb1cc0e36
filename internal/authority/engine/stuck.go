package engine

import (
	"reflect"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
)

// CometBFT leaves the prevote step only when a prevote arrives and makes a quorum. A member on an old disk may be unable to cast its own.
// Then the quorum can be complete before the step begins, or never be, and a network that needs that member stops for good.
// Going on to precommit is always safe, and the next round needs a quorum of precommits, so the members stay in the same round.

// prevoteTimeouts is how many times Config.Timeout a member waits for a quorum of prevotes, for each round so far.
const prevoteTimeouts = 10

// prevoteWait is since when the machine has been seen in one round's prevote step.
type prevoteWait struct {
	height int64
	round  int32
	since  time.Time
}

// isOver takes the machine's state, and reports whether it has waited long enough for prevotes.
func (w *prevoteWait) isOver(state *cstypes.RoundState, timeout time.Duration, now time.Time) bool {
	if state.Step != cstypes.RoundStepPrevote {
		return false
	}
	if w.height != state.Height || w.round != state.Round {
		*w = prevoteWait{state.Height, state.Round, now}
		return false
	}
	return now.Sub(w.since) > prevoteTimeouts*timeout*time.Duration(1+state.Round)
}

// endStuckPrevotes has the machine precommit if its wait for prevotes is over.
func (n *node) endStuckPrevotes(timeout time.Duration) {
	if state := n.reactor.machine.GetRoundState(); n.prevotes.isOver(state, timeout, time.Now()) {
		timeOut(n.reactor.ticker.ScheduleTimeout, state.Height, state.Round, cstypes.RoundStepPrevoteWait)
	}
}

// timeOut ends a step at once, unless the machine has left it. CometBFT exports the fields of a timeout, but not its type.
func timeOut[Timeout any](schedule func(Timeout), height int64, round int32, step cstypes.RoundStepType) {
	var timeout Timeout
	for name, value := range map[string]any{"Height": height, "Round": round, "Step": step} {
		reflect.ValueOf(&timeout).Elem().FieldByName(name).Set(reflect.ValueOf(value))
	}
	schedule(timeout)
}
