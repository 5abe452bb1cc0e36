package inbox

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"lanternpost/inbox/internal/store"
)

const (
	// horizonHeader has a store.Horizon.
	horizonHeader = "Lanternpost-Horizon"
	firstHorizon  = "1:0"
)

var errNoHorizon = fmt.Errorf("%w: an acknowledgement or a reply needs the header %s, so that it cannot undo a later deletion. "+
	"Send the value from GET /v1/horizon, and read it again whenever a call is outdated", errPrecondition, horizonHeader)

// takeHorizon makes the request's calls go by its horizon.
func (r *request) takeHorizon() {
	if text := r.Header.Get(horizonHeader); text != "" {
		r.refuse(r.horizons.Known.Take(text))
	}
	r.Request = r.WithContext(store.WithHorizons(r.Context(), r.horizons))
}

func (r *request) needHorizon() {
	if r.Header.Get(horizonHeader) == "" {
		r.lack(errNoHorizon)
	}
}

func (in *Inbox) serveHorizon(r *request) (any, error) {
	stream := r.stream("stream")
	return r.unlessBad(func(ctx context.Context) (any, error) {
		err := in.do(ctx, func(ctx context.Context) error { return in.store.FindHorizon(ctx, stream) })
		return map[string]string{"horizon": r.horizons.Found.String()}, err
	})
}

func (r *request) giveHorizon() {
	if text := r.horizons.Found.String(); text != "" {
		r.answer.Header().Set(horizonHeader, text)
	}
}

func (r *Remote) learnHorizon(from *http.Response) {
	if text := from.Header.Get(horizonHeader); text != "" {
		_ = r.horizon.Take(text) // without it, calls stay outdated
	}
}

// whileOutdated repeats a call that others have overtaken, and that has therefore done nothing.
func whileOutdated[T any](call func() (T, error)) (T, error) {
	for tries := 1; ; tries++ {
		if result, err := call(); !errors.Is(err, store.ErrOutdated) || tries == asOfTries {
			return result, err
		}
	}
}
