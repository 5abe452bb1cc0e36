//go:build knownbugs

package message

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestKnownBugExitsEndANewStream(t *testing.T) {
	synctest.Test(t, (&lyingExits{lie: ErrWrongInbox}).outlast)
}

func TestKnownBugSilentMachineHoldsReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := &twoProcesses{script: script{keepAlive: 30 * time.Second}}
		stream := inbox.open(t)
		timeToSave(t, stream)
		inbox.silentUpTo.Store(1)
		go func() { _, _ = stream.Receive(t.Context()) }()
		if time.Sleep(6 * time.Second); inbox.dials.Load() == 1 {
			t.Error("a source that awaits a reply is still with the silent process")
		}
	})
}
