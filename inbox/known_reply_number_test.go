//go:build knownbugs

package inbox

import "testing"

// The folder has no record of the lost reply. See journal/bug-reply-number-names-another.md.
func TestKnownBugReplyNumberNamesAnother(t *testing.T) { checkOldNumber(t, "") }
