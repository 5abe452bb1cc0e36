package lanternpost

import (
	"errors"
	"io"
	"strings"
	"testing"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/message"
)

func TestAStreamTellsItsPathFromItsInbox(t *testing.T) {
	for want, problems := range map[Connection][]error{
		PathDown:  {reason.EntryLost, reason.ExitLost, reason.PathLost, reason.NoPath, reason.Overloaded, reason.StaleEpoch},
		InboxDown: {reason.Unreachable, reason.Reset, io.EOF, message.ErrBusy, message.ErrCrowded},
	} {
		for _, problem := range problems {
			if got := publicStatus(message.Status{Problem: publicError(problem)}).Connection; got != want {
				t.Errorf("after %v it is %s", problem, got)
			}
		}
	}
}

// No circuit makes that problem, so none has made it public.
func TestAStreamThatHasLentItsCircuitDoesNotBlameItsInbox(t *testing.T) {
	status := publicStatus(message.Status{Problem: &reason.Error{Code: reason.Overloaded}})
	if status.Connection != PathDown || !errors.Is(status.Problem, ErrOverloaded) {
		t.Errorf("it is %s, since %v", status.Connection, status.Problem)
	}
}

func TestAHoldupNamesTheCauseBeforeTheNeed(t *testing.T) {
	for want, problem := range map[Awaited]error{
		AwaitsDirectory: reason.StaleEpoch, AwaitsEntry: reason.EntryLost, AwaitsCircuit: reason.Overloaded,
		AwaitsInbox: reason.Unreachable, AwaitsRoom: message.ErrCrowded, AwaitsReceipt: nil,
	} {
		if got := awaitedBy(message.Headway{Need: message.NeedsReceipt, Problem: publicError(problem)}); got != want {
			t.Errorf("after %v it awaits %q", problem, got)
		}
	}
}

func TestAnErrorCountsTheExitsThatCouldNotConnect(t *testing.T) {
	for others := range 2 {
		err := publicError(&reason.Error{Code: reason.Unreachable, OtherExits: others})
		if failure, _ := errors.AsType[*Error](err); !errors.Is(err, ErrExitsCannotConnect) || failure.Exits != others+1 || !strings.Contains(err.Error(), "the fault may be") {
			t.Errorf("after %d other exits it counts %d: %v", others, failure.Exits, err)
		}
	}
}
