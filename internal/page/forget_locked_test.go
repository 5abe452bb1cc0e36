package page

import (
	"fmt"
	"os"
	"testing"
	"time"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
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

func TestThePageForgetsAnEarlyReleasesConversationUnderANewPassphrase(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.stop()
	state := message.NewState(testkit.Must(message.ParseAddress(n.inbox.Key()+"@"+n.place)), time.Now())
	state.Name = message.StreamID{}
	testkit.Must(0, os.WriteFile(n.cfg.Conversation.Path, fmt.Appendf(nil, "version = 2\nstream = %q\n", state.Text()), 0o600))
	n.start()
	testkit.Eventually(t, "it is open", func() bool { return n.server.board.phase() == phaseOpen })
	testkit.Must(0, n.command().SetPassphrase("five words"))
	n.call(200, "POST /api/forget", "")
	n.expectEmptyHome()
}
