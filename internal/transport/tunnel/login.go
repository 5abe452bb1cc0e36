package tunnel

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// Until the proxy has taken the password, each login has this long to itself.
	loginAlone = time.Second
	// A refused password is tried again after a pause that grows fourfold.
	firstLoginPause, longestLoginPause = 15 * time.Second, 15 * time.Minute
)

var errLoginRefused = fmt.Errorf("%w refused the user name and password in its URL", ErrProxy)

// logins keeps a wrong password from being tried often, since that locks accounts.
type logins struct {
	turn chan struct{} // holds a token while a login is alone

	mu       sync.Mutex
	accepted bool
	pause    time.Duration
	retryAt  time.Time
}

func newLogins() *logins { return &logins{turn: make(chan struct{}, 1)} }

// try runs login, unless the password was refused too recently.
func (l *logins) try(ctx context.Context, login func() error) error {
	if accepted, _ := l.state(); !accepted {
		select {
		case l.turn <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		release := sync.OnceFunc(func() { <-l.turn })
		defer release()
		defer time.AfterFunc(loginAlone, release).Stop()
	}
	if _, paused := l.state(); paused {
		return errLoginRefused
	}
	err := login()
	l.mu.Lock()
	defer l.mu.Unlock()
	switch now := time.Now(); {
	case err == nil:
		l.accepted, l.pause = true, 0
	case errors.Is(err, errLoginRefused) && !now.Before(l.retryAt):
		l.accepted, l.pause = false, min(max(4*l.pause, firstLoginPause), longestLoginPause)
		l.retryAt = now.Add(l.pause)
	}
	return err
}

func (l *logins) state() (accepted, paused bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.accepted, time.Now().Before(l.retryAt)
}
