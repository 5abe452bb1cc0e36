package main

import (
	"strings"
	"testing"

	"lanternpost"
)

func TestASourceWithAnInvitationIsNotSentForANetworkFileOrAnAddress(t *testing.T) {
	for _, err := range []error{
		lanternpost.ErrStreamExpired, lanternpost.ErrVersion, lanternpost.ErrCrowdedAddress, lanternpost.ErrNotAllowed, lanternpost.ErrUnreachable, lanternpost.ErrStaleDirectory,
	} {
		advice := givenBy(new(lanternpost.Invitation)).adviceFor(err, true, sendAgain)
		if !strings.Contains(advice, "invitation") || strings.Contains(advice, "network file") || strings.Contains(advice, "--to") {
			t.Errorf("for %q the advice is %q", err, advice)
		}
	}
}
