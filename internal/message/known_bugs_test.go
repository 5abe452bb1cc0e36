//go:build knownbugs

package message

import (
	"testing"
	"testing/synctest"
)

func TestKnownBugExitsEndANewStream(t *testing.T) {
	synctest.Test(t, (&lyingExits{lie: ErrWrongInbox}).outlast)
}
