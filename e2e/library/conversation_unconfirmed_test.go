package library_test

import (
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func TestReceiveSaysIfTheInboxHasNotHeardOfAReceivedReply(t *testing.T) {
	t.Parallel()
	a, notices := answer(newPost(t)), ""
	a.cfg.OnNotice = func(notice string) { notices += notice }
	a.postText("thanks")
	testkit.Must(0, a.open().Receive(testkit.Context(t), a.into, func(lanternpost.Received) error { return a.Close() }))
	if !strings.Contains(notices, "may not know") {
		t.Errorf("it has said %q", notices)
	}
}
