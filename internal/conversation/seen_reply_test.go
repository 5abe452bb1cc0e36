package conversation

import (
	"testing"

	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func TestOnlyANewReplyEndsTheRoundOfAnInterruptedSend(t *testing.T) {
	for _, seen := range []bool{false, true} {
		withCommands(t, func(c commands) {
			file := testkit.Must(Open(c.path, nil))
			state := file.State
			state.Taken.Hash = message.Hash{1} // under the one number that even a new state may have forgotten
			if seen {
				testkit.Must(0, file.Update(func(c *Conversation) { c.NoteShown(state.Taken) }))
			}
			c.send("a").Close()
			testkit.Must(0, file.BeforeShowing(c.Context(), state, ReplyWait))
			again := c.send("a")
			if again.Close(); again.Repeats != seen {
				t.Errorf("the reply was seen before: %v, and the second run is %+v", seen, again)
			}
		})
	}
}
