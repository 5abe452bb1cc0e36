package main

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/conversation"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func TestACommandGivesUpOnOneThatIsSuspendedAmongTheRecords(t *testing.T) {
	state := message.NewState(message.Address{HostPort: "inbox.test:1"}, time.Now())
	file := testkit.Must(conversation.Create(filepath.Join(t.TempDir(), "conversation.toml"), state, nil))
	synctest.Test(t, func(t *testing.T) {
		const timeout = time.Second
		ctx, cancel := context.WithTimeout(t.Context(), 10*timeout)
		defer cancel()
		unfinished := testkit.Must(file.Begin(ctx, nil, []conversation.Attachment{{Path: "minutes"}}))
		defer unfinished.Close()
		testkit.Must(unfinished.BeginFiles("minutes"))
		defer testkit.Must(file.TakeTurn(ctx, "records"))()

		other := sourceFlags{Timeout: timeout}.newSource(nil, file.Another())
		if _, err := other.file.Begin(ctx, []byte("text"), nil); !errors.Is(err, errBusyConversation) {
			t.Errorf("a send: %v", err)
		}
		if err := other.file.BeforeReply(ctx, 0); !errors.Is(err, errBusyConversation) {
			t.Errorf("a reply: %v", err)
		}
	})
}
