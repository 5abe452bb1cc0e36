package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/conversation"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func TestACommandWaitsForAnothersTurnWhileThatMoves(t *testing.T) {
	state := message.NewState(message.Address{HostPort: "inbox.test:1"}, time.Now())
	file := testkit.Must(conversation.Create(filepath.Join(t.TempDir(), "conversation.toml"), state, nil))
	synctest.Test(t, func(t *testing.T) {
		const timeout, moving = time.Second, 5 * time.Second
		first, second := sourceFlags{Timeout: timeout}.newSource(nil, file), sourceFlags{Timeout: timeout}.newSource(nil, file.Another())
		defer testkit.Must(first.takeTurn(t.Context(), "send"))()
		began := time.Now()
		var err error
		waited := make(chan time.Duration)
		go func() {
			_, err = second.takeTurn(t.Context(), "send")
			took := time.Since(began)
			waited <- took
		}()
		for time.Since(began) < moving {
			time.Sleep(timeout / 2)
			first.patience.moved()
		}
		if took := <-waited; !errors.Is(err, errBusyConversation) || took < moving || took > moving+2*timeout {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

// Download syncs a copy that it could not check, too.
func TestASyncAloneGivesNoPartItsFinalName(t *testing.T) {
	final := filepath.Join(t.TempDir(), "form")
	testkit.Must(0, os.WriteFile(final+partSuffix, make([]byte, 7), 0o600))
	part := &partialFile{File: testkit.Must(os.OpenFile(final+partSuffix, os.O_RDWR, 0)), final: final, size: 7}
	defer part.Close()
	testkit.Must(part.Seek(7, 0))
	if err := part.Sync(); err != nil || exists(final) {
		t.Errorf("the part has its final name: %v, after %v", exists(final), err)
	}
}
