package library_test

import (
	"errors"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/testkit"
)

func TestOpeningAndForgettingKeepTheTimeoutBesideASuspendedWriter(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	p.cfg.Timeout = time.Millisecond
	talk, locking, starting := p.open(), p.cfg, p.cfg
	locking.Passphrase = func(bool) (string, error) { return "x", nil }
	starting.Path += "2"
	for _, path := range []string{locking.Path, starting.Path} {
		defer testkit.Must(config.Lock(t.Context(), path, "update"))()
	}
	began := time.Now()
	_, unlocked := p.client.OpenConversation(locking)
	_, unstarted := p.client.OpenConversation(starting)
	for i, err := range []error{unlocked, unstarted, talk.SetPassphrase("x"), talk.Forget()} {
		if !errors.Is(err, lanternpost.ErrConversationBusy) || time.Since(began) >= time.Minute {
			t.Errorf("call %d gave %v, and all took %v", i, err, time.Since(began))
		}
	}
}
