package conversation

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/testkit"
)

func TestAllWritesTogetherWaitOneTimeoutForASuspendedWriter(t *testing.T) {
	file := testkit.Must(Create(filepath.Join(t.TempDir(), "conversation.toml"), newState(), nil))
	file.Timeout = 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		for range 2 {
			unlock, began := testkit.Must(config.Lock(t.Context(), file.path, "update")), time.Now()
			first, second := file.Update(func(*Conversation) {}), file.SetKey(nil)
			_, third := file.EraseIfUnused()
			if took := time.Since(began); took != file.Timeout || !errors.Is(first, ErrBusy) || !errors.Is(second, ErrBusy) || !errors.Is(third, ErrBusy) {
				t.Errorf("after %v: %v, %v and %v", took, first, second, third)
			}
			unlock()
			testkit.Must(0, file.Update(func(*Conversation) {}))
		}
	})
}

func TestATurnThatWaitsForAUserIsPassedOnlyIfItsHolderIsSuspended(t *testing.T) {
	file := testkit.Must(Create(filepath.Join(t.TempDir(), "conversation.toml"), newState(), nil))
	synctest.Test(t, func(t *testing.T) {
		const limit = 10 * time.Second
		waited := func() time.Duration {
			began := time.Now()
			testkit.Must(file.AwaitLiving(t.Context(), "loss", limit))()
			return time.Since(began).Truncate(time.Second)
		}
		time.AfterFunc(3*limit, testkit.Must(file.AwaitLiving(t.Context(), "loss", limit)))
		living := waited()
		defer testkit.Must(file.TakeTurn(t.Context(), "loss"))()
		if suspended := waited(); living != 3*limit || suspended != limit {
			t.Errorf("it waited %v for a living one, and %v for a suspended one", living, suspended)
		}
	})
}
