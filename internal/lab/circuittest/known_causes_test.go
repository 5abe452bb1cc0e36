//go:build knownbugs

package circuittest

import (
	"testing"
	"time"
)

func TestKnownBugALateResetReadsAsALostCircuit(t *testing.T) { resetDuring(t, time.Minute) }
