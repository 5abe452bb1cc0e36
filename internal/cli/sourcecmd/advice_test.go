package sourcecmd

import (
	"fmt"
	"io/fs"
	"strings"
	"syscall"
	"testing"

	"lanternpost/internal/message"

	"lanternpost"
)

func TestASourceWithAnInvitationIsNotSentForANetworkFileOrAnAddress(t *testing.T) {
	for _, err := range []error{
		lanternpost.ErrStreamExpired, lanternpost.ErrVersion, lanternpost.ErrCrowdedAddress, lanternpost.ErrNotAllowed, lanternpost.ErrExitsCannotConnect, lanternpost.ErrStaleDirectory,
	} {
		advice := givenBy(new(lanternpost.Invitation)).adviceFor(err, true, sendAgain)
		if !strings.Contains(advice, "invitation") || strings.Contains(advice, "network file") || strings.Contains(advice, "--to") {
			t.Errorf("for %q the advice is %q", err, advice)
		}
	}
}

func TestThePageTellsABannedSourceNotToWait(t *testing.T) {
	words := givenBy(nil).explain(fmt.Errorf("%w: %w", lanternpost.ErrRefused, lanternpost.ErrBanned))
	if !strings.Contains(words, "waiting will not help") {
		t.Errorf("it says %q", words)
	}
}

func TestNobodyIsToldToRunACommandAgainInVain(t *testing.T) {
	for want, err := range map[string]error{
		"the inbox are of different versions":   message.ErrVersion,
		"the network are of different versions": lanternpost.ErrVersion,
		"release of lanternpost":                message.ErrProtocol,
		"not with the network":                  &fs.PathError{Op: "write", Path: "form.part", Err: syscall.ENOSPC},
		"Check the proxy":                       lanternpost.ErrProxy,
		"your network file are fine":            lanternpost.ErrCrowdedAddress,
		"newer network file":                    lanternpost.ErrStaleDirectory,
		"Let it finish":                         lanternpost.ErrConversationBusy,
		"--moved":                               lanternpost.ErrExitsCannotConnect,
	} {
		if advice := givenBy(nil).adviceFor(fmt.Errorf("%w: %w", lanternpost.ErrUnknown, err), true, sendAgain); !strings.Contains(advice, want) || strings.Contains(advice, sendAgain) {
			t.Errorf("for %q the advice is %q", err, advice)
		}
	}
}

func TestATextThatIsTooLongToSealIsNotWorthAnotherTry(t *testing.T) {
	if advice := givenBy(nil).adviceFor(lanternpost.ErrTooLarge, true, sendAgain); !strings.Contains(advice, "will not help") {
		t.Error(advice)
	}
}
