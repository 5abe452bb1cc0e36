package inbox

import (
	"context"
	"crypto/sha256"
	"net/http"
	"slices"
	"sync"
	"time"
)

// recheckGap is the time between two looks at the tokens, while the store does not answer.
const recheckGap = time.Second

// serveUntilRevoked serves a call that has been admitted, and breaks it off if its named token is revoked meanwhile.
func (in *Inbox) serveUntilRevoked(handler http.Handler, w http.ResponseWriter, r *http.Request, revocations <-chan struct{}) {
	if r.Context().Value(callerKey{}) == nil {
		handler.ServeHTTP(w, r)
		return
	}
	ctx, end := context.WithCancelCause(r.Context())
	answer := &revocable{ResponseWriter: w}
	var watching sync.WaitGroup
	watching.Go(func() {
		if in.awaitRevocation(ctx, sha256.Sum256([]byte(tokenOf(r))), revocations) {
			end(errUnauthorized)
			answer.breakOff()
		}
	})
	defer watching.Wait() // the connection may serve another call next
	defer end(nil)
	release, err := in.tokenShares.borrow(ctx, r)
	if err != nil {
		newRequest(answer, r).respond(nil, context.Cause(ctx))
		return
	}
	defer release()
	handler.ServeHTTP(answer, r.WithContext(ctx))
}

// revocable is an answer whose deadlines stay in the past once it has been broken off, although its handler keeps renewing them.
type revocable struct {
	http.ResponseWriter
	mu     sync.Mutex
	broken bool
}

func (a *revocable) Unwrap() http.ResponseWriter { return a.ResponseWriter }

func (a *revocable) SetReadDeadline(at time.Time) error {
	return a.setDeadline((*http.ResponseController).SetReadDeadline, at)
}

func (a *revocable) SetWriteDeadline(at time.Time) error {
	return a.setDeadline((*http.ResponseController).SetWriteDeadline, at)
}

func (a *revocable) setDeadline(set func(*http.ResponseController, time.Time) error, at time.Time) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.broken {
		at = time.Unix(1, 0)
	}
	return set(http.NewResponseController(a.ResponseWriter), at)
}

func (a *revocable) breakOff() {
	a.mu.Lock()
	a.broken = true
	a.mu.Unlock()
	_, _ = a.SetReadDeadline(time.Time{}), a.SetWriteDeadline(time.Time{}) // the call's context has ended too
}

// awaitRevocation reports false if ctx has ended first.
func (in *Inbox) awaitRevocation(ctx context.Context, digest [32]byte, revocations <-chan struct{}) bool {
	for retry := (<-chan time.Time)(nil); ; {
		select {
		case <-revocations:
		case <-retry:
		case <-ctx.Done():
			return false
		}
		revocations, retry = in.store.Revocations(), nil
		if tokens, err := in.acceptedTokens(ctx); err != nil {
			retry = time.After(recheckGap)
		} else if !slices.ContainsFunc(tokens, func(t Token) bool { return t.Digest == digest }) {
			return true
		}
	}
}
