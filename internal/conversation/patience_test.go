package conversation

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestACommandWaitsForAnothersTurnWhileThatMoves(t *testing.T) {
	state := message.NewState(message.Address{HostPort: "inbox.test:1"}, time.Now())
	file := testkit.Must(Create(filepath.Join(t.TempDir(), "conversation.toml"), state, nil))
	synctest.Test(t, func(t *testing.T) {
		const timeout, moving = time.Second, 5 * time.Second
		first, second := &Patience{Timeout: timeout}, &Patience{Timeout: timeout}
		defer testkit.Must(first.TakeTurn(t.Context(), file, "send", func() {}))()
		began := time.Now()
		var err error
		waited := make(chan time.Duration)
		go func() {
			_, err = second.TakeTurn(t.Context(), file.Another(), "send", func() {})
			took := time.Since(began)
			waited <- took
		}()
		for time.Since(began) < moving {
			time.Sleep(timeout / 2)
			first.Moved()
		}
		if took := <-waited; !errors.Is(err, ErrBusy) || took < moving || took > moving+2*timeout {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestACommandGivesUpOnOneThatIsSuspendedWithItsEnvelopes(t *testing.T) {
	file := newSealedFile(t)
	synctest.Test(t, func(t *testing.T) {
		const timeout = time.Second
		ctx, cancel := context.WithTimeout(t.Context(), 10*timeout)
		defer cancel()
		defer testkit.Must(file.Begin(ctx, file.Sealer(), "k", nil, at("minutes"))).Close()

		other, patience := file.Another(), &Patience{Timeout: timeout}
		other.AwaitTurn = func(ctx context.Context, job string) (func(), error) {
			return patience.TakeTurn(ctx, other, job, func() {})
		}
		if _, err := other.Begin(ctx, file.Sealer(), "k", nil, at("minutes")); !errors.Is(err, ErrBusy) {
			t.Errorf("a send: %v", err)
		}
	})
}

func TestAWaitThatBeginsAgainGetsNoNewTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := &Patience{Timeout: 100 * time.Second}, time.Now()
		wait := func(ctx context.Context) {
			_ = p.Limit(ctx, func() bool { return false }, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
		}
		first, cancel := context.WithTimeout(t.Context(), time.Minute+time.Millisecond)
		defer cancel()
		wait(first)
		p.KeepCounting()
		if wait(t.Context()); time.Since(began).Truncate(time.Second) != p.Timeout {
			t.Errorf("it gave up after %v", time.Since(began))
		}
	})
}
