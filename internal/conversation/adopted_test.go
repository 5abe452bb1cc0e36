package conversation

import (
	"errors"
	"path/filepath"
	"testing"

	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// A command that reads replies finds the text at the inbox before its send has stored the receipt.
func TestASendThatSucceedsBringsNoWarningOfADouble(t *testing.T) {
	state := testkit.Must(message.ParseState(testkit.Must(parseDocument(testkit.Must(config.ReadText("testdata/version1.toml")))).Stream))
	file := testkit.Must(Create(filepath.Join(t.TempDir(), "conversation.toml"), state, nil))
	first := testkit.Must(file.Begin(t.Context(), []byte("first"), nil))
	testkit.Must(0, first.SendText(func(Attempt) error {
		return file.Update(func(c *Conversation) { c.AdoptInto(&c.State, message.Position{Number: c.State.Saved.Number + 1}) })
	}))
	testkit.Must(0, errors.Join(first.End(), first.Finish()))
	first.Close()
	second := testkit.Must(file.Begin(t.Context(), []byte("second"), nil))
	if second.Close(); second.MayDouble {
		t.Error("no send was interrupted, and the next is told that one was")
	}
}
