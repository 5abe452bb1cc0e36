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
	var watching sync.WaitGroup
	watching.Go(func() {
		if in.awaitRevocation(ctx, sha256.Sum256([]byte(tokenOf(r))), revocations) {
			end(errUnauthorized)
			control := http.NewResponseController(w)
			_, _ = control.SetReadDeadline(time.Now()), control.SetWriteDeadline(time.Now())
		}
	})
	defer watching.Wait() // the connection may serve another call next
	defer end(nil)
	handler.ServeHTTP(w, r.WithContext(ctx))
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
