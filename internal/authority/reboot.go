package authority

import (
	"context"
	"fmt"
	"sync"
	"time"

	"lanternpost/internal/directory"
)

// A machine that has booted since a vote was due may have gone back to a snapshot, from a history in which that vote was held.
// So it casts no ballot until the next number would skip all that such a history can have signed. Others that agree without it end the wait.
// A machine that goes back with its memory does not boot, but its clock then jumps over what it has forgotten.

// leastJump is less than any machine takes to go back to a snapshot.
const leastJump = 5 * time.Second

// jumps notes when the machine's clock has last jumped ahead of the one that only counts.
type jumps struct {
	mu     sync.Mutex
	read   time.Time // the machine's clock
	readAt time.Time
	last   time.Time
}

// returned returns the latest moment at which the machine may have come back from a snapshot, or zero.
func (a *authority) returned() time.Time {
	j := &a.jumps
	j.mu.Lock()
	defer j.mu.Unlock()
	before := time.Now()
	read := a.machineClock().Round(0)
	if now := time.Now(); !j.readAt.IsZero() && read.Sub(j.read)-now.Sub(j.readAt) >= leastJump {
		j.last = now
	}
	j.read, j.readAt = read, before
	return later(a.booted, j.last)
}

// watchJumps dates them, so that one between two votes costs nothing.
func (a *authority) watchJumps(ctx context.Context) {
	for again := true; again; again = pause(ctx, time.Second, nil) {
		a.returned()
	}
}

// safeToVote returns when the wait ends, or zero if there is none.
func (a *authority) safeToVote(state agreed) time.Time {
	parent, returned := state.Latest(), a.returned()
	if parent == nil || state.Signing() || returned.IsZero() || a.resumed.Load() {
		return time.Time{}
	}
	booted, lead := a.log.Now().Add(-time.Since(returned)), directory.Lead(parent.Length)
	skips, can := state.SkipsFrom()
	if !can || booted.Before(parent.Start.Add(parent.Length-lead)) {
		return time.Time{}
	}
	return later(skips, booted.Add(parent.Length+lead))
}

// checkReboot returns why this authority waits, if it does.
func (a *authority) checkReboot(state agreed) error {
	if safe := a.safeToVote(state); a.log.Now().Before(safe) {
		return fmt.Errorf("its machine has booted since this vote was due, or its clock has jumped, so it may have forgotten later epochs, and votes at %s, under a number that skips them; "+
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
