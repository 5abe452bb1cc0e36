//go:build knownbugs

package main

import "testing"

func TestKnownBugInvitationOfAKeyThatAnEarlierReleasePassed(t *testing.T) {
	t.Parallel()
	invitedBetweenTwoKeysFor(t, "--unsealed").passAsAnEarlierRelease().run("Saved", "send", "-i", "invitation.txt", "three")
}
