package authority

import (
	"context"
	"fmt"
	"time"

	"lanternpost/internal/directory"
)

// A machine that has booted since a vote was due may have gone back to a snapshot, from a history in which that vote was held.
// So it casts no ballot until the next number would skip all that such a history can have signed. Others that agree without it end the wait.

// safeToVote returns when the wait ends, or zero if there is none.
func (a *authority) safeToVote(state agreed) time.Time {
	parent := state.Latest()
	if parent == nil || state.Signing() || a.booted.IsZero() || a.resumed.Load() {
		return time.Time{}
	}
	booted, lead := a.log.Now().Add(-time.Since(a.booted)), directory.Lead(parent.Length)
	skips, can := state.SkipsFrom()
	if !can || booted.Before(parent.Start.Add(parent.Length-lead)) {
		return time.Time{}
	}
	return later(skips, booted.Add(parent.Length+lead))
}

// checkReboot returns why this authority waits, if it does.
func (a *authority) checkReboot(state agreed) error {
	if safe := a.safeToVote(state); a.log.Now().Before(safe) {
		return fmt.Errorf("its machine has booted since this vote was due, and may have forgotten later epochs, so it votes at %s, under a number that skips them; "+
			"if you know that its disk is current, run `lanternpost authority resume`", safe.UTC().Format(time.RFC3339))
	}
	return nil
}

func (a *authority) outwaitForgottenEpochs(ctx context.Context, state agreed) bool {
	for warned := time.Now(); a.checkReboot(state) != nil; {
		a.stalled.set(stall{state.Step(), a.checkReboot(state)})
		if time.Since(warned) > warnEvery {
			warned = time.Now()
			a.logger.Warn("not voting yet", "cause", a.checkReboot(state))
		}
		if !pause(ctx, a.until(a.safeToVote(state)), nil) {
			return false
		}
	}
	return true
}
