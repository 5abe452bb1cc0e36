//go:build knownbugs

package circuittest

import "testing"

func TestKnownBugSilenceOutlastsTheListing(t *testing.T) { outliveUnlisting(t, 3) }
