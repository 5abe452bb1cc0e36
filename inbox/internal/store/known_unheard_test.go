//go:build knownbugs

package store

import (
	"testing"
	"time"
)

func TestKnownBugRetentionLateUnderALeaderThatHadNotHeard(t *testing.T) {
	r := stoppedWithAMessage(t)
	r.dirs = [4]string{}
	r.passed.Add(int64(30 * time.Minute))
	r.start()
	r.sweepAfter(0)
	r.wantHeldFor(20 * time.Minute)
}
