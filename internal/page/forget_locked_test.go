package page

import (
	"testing"

	"lanternpost/internal/lab/testkit"
)

func TestThePageForgetsItsConversationUnderANewPassphrase(t *testing.T) {
	t.Parallel()
	for name, noticed := range map[string]bool{"at once": false, "once it has closed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := begun(t)
			if testkit.Must(0, n.command().SetPassphrase("five words")); noticed {
				testkit.Eventually(t, "the page has closed", func() bool { return n.server.board.phase() == phaseClosed })
			}
			n.call(200, "POST /api/forget", "")
			n.expectEmptyHome()
		})
	}
}
