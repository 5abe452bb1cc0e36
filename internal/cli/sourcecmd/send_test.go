package sourcecmd

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/cli"
	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
	"lanternpost/internal/message/encryption"
	"lanternpost/internal/message/sourceside"
	"lanternpost/internal/testkit"
)

// One exit can pass on early data and then fake a wrong key, so only a refusal lets the file go.
func TestAMessageThatMayBeSavedKeepsItsConversation(t *testing.T) {
	address := testkit.Must(message.ParseAddress(keys.Generate().ID().String() + "@mistyped.test:1"))
	for _, outcome := range []error{sourceside.ErrRefused, sourceside.ErrUnknown} {
		path := filepath.Join(t.TempDir(), "conversation.toml")
		file := testkit.Must(conversation.Create(path, sourceside.NewState(address, time.Now()), nil))
		sending := testkit.Must(file.BeginUnder(t.Context(), "", []byte("minutes"), nil))
		_, err := file.SendTexts([]*conversation.Sending{sending}, func([]conversation.Attempt) (int, error) {
			return 0, fmt.Errorf("%w: %w", outcome, encryption.ErrWrongInbox)
		})
		sending.Close()
		err = new(sendCommand).wrongAddress(err, file.EraseIfUnused)
		if kept := cli.Exists(path); kept != errors.Is(outcome, sourceside.ErrUnknown) || kept != strings.Contains(err.Error(), "may have arrived") {
			t.Errorf("the file is kept: %v, after %v", kept, err)
		}
	}
}
