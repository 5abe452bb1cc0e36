//go:build knownbugs

package inbox

import "testing"

func TestKnownBugReplyNumberNamesAnother(t *testing.T) { checkOldNumber(t, "") }
