package inbox

import (
	"errors"
	"net/http"

	"lanternpost/inbox/internal/store"
)

const (
	// horizonHeader has a store.Horizon. An earlier release ignores it.
	horizonHeader = "Lanternpost-Horizon"
	firstHorizon  = "1:0"
)

// takeHorizon makes the request's calls go by its horizon, if it has one.
func (r *request) takeHorizon() {
	if text := r.Header.Get(horizonHeader); text != "" {
		r.refuse(r.horizons.Known.Take(text))
		r.Request = r.WithContext(store.WithHorizons(r.Context(), r.horizons))
	}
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
