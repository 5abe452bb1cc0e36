package page

import (
	"fmt"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func TestALossThatANewerBackupUndoesIsTakenBack(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	var restores []func()
	for _, text := range []string{"one", "two", "three"} {
		n.call(200, "POST /api/letters", textLetter(text))
		restores = append(restores, n.backUp())
	}
	restores[0]()
	n.awaitStatuses("saved", "lost", "lost")
	restores[1]()
	n.server.receiving.wake()
	n.awaitStatuses("saved", "saved", "lost")
	restores[2]()
	n.server.receiving.wake()
	if v := n.awaitStatuses("saved", "saved", "saved"); v.Loss != nil {
		t.Errorf("it still shows %v", v.Loss)
	}
}

func TestALostLetterThatALaterBackupBringsBackIsSaved(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	n.call(200, "POST /api/letters", textLetter("one"))
	toOne := n.backUp()
	n.call(200, "POST /api/letters", textLetter("two"))
	toTwo := n.backUp()
	toOne()
	told := n.await("the loss", func(v view) bool { return v.Loss != nil }).Loss
	n.call(200, fmt.Sprintf("POST /api/losses/%d/seen", told.ID), "")
	n.call(200, "POST /api/letters", textLetter("three"))
	n.awaitStatuses("saved", "lost", "saved")
	toTwo()
	told = n.await("the next loss", func(v view) bool { return v.Loss != nil }).Loss
	n.call(200, fmt.Sprintf("POST /api/losses/%d/seen", told.ID), "")
	n.awaitStatuses("saved", "saved", "lost")
}

func TestSavingAFileThatARestoreHasTakenSaysSo(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	n.call(200, "POST /api/letters", textLetter("hello"))
	restore := n.backUp()
	testkit.Must(0, n.threadOf(alice).ReplyFile(t.Context(), "1", "form", strings.NewReader("when?")))
	n.await("the reply", func(v view) bool { return v.reply(1) != nil })
	n.acknowledge(1)
	restore()
	n.request("POST /api/fetch", nil)
	n.await("the failure", func(v view) bool { return strings.Contains(v.Problems["fetching"], "no longer has") })
}

func TestALossIsTakenBackIfTheNewerBackupLacksOnlyAReply(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	n.call(200, "POST /api/letters", textLetter("one"))
	toOne := n.backUp()
	n.call(200, "POST /api/letters", textLetter("two"))
	toTwo := n.backUp()
	testkit.Must(0, n.threadOf(alice).Reply(t.Context(), "1", []byte("thanks")))
	n.await("the reply", func(v view) bool { return v.reply(1) != nil })
	n.acknowledge(1)
	testkit.Eventually(t, "it is received", func() bool { return testkit.Must(n.inbox.Replies(t.Context(), n.stream(), 0, 0))[0].Taken })
	toOne()
	n.awaitStatuses("saved", "lost", "seen")
	toTwo()
	n.server.receiving.wake()
	if v := n.awaitStatuses("saved", "saved", "seen"); v.Loss != nil {
		t.Errorf("it still shows %v", v.Loss)
	}
}
