package lanternpost

import (
	"errors"
	"io"
	"testing"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/message"
	"lanternpost/internal/message/sourceside"
)

func TestAStreamTellsItsPathFromItsInbox(t *testing.T) {
	for want, problems := range map[Connection][]error{
		PathDown:  {reason.EntryLost, reason.ExitLost, reason.PathLost, reason.NoPath, reason.Overloaded, reason.StaleEpoch},
		InboxDown: {reason.Unreachable, reason.Reset, io.EOF, message.ErrBusy, message.ErrCrowded},
	} {
		for _, problem := range problems {
			if got := publicStatus(sourceside.Status{Problem: publicError(problem)}).Connection; got != want {
				t.Errorf("after %v it is %s", problem, got)
			}
		}
	}
}

// No circuit makes that problem, so none has made it public.
func TestAStreamThatHasLentItsCircuitDoesNotBlameItsInbox(t *testing.T) {
	status := publicStatus(sourceside.Status{Problem: &reason.Error{Code: reason.Overloaded}})
	if status.Connection != PathDown || !errors.Is(status.Problem, ErrOverloaded) {
		t.Errorf("it is %s, since %v", status.Connection, status.Problem)
	}
}

func TestAHoldupNamesTheCauseBeforeTheNeed(t *testing.T) {
	for want, problem := range map[Awaited]error{
		AwaitsDirectory: reason.StaleEpoch, AwaitsEntry: reason.EntryLost, AwaitsCircuit: reason.Overloaded,
		AwaitsInbox: reason.Unreachable, AwaitsRoom: message.ErrCrowded, AwaitsReceipt: nil,
	} {
		if got := awaitedBy(sourceside.Headway{Need: sourceside.NeedsReceipt, Problem: publicError(problem)}); got != want {
			t.Errorf("after %v it awaits %q", problem, got)
		}
	}
}
