package directory

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
)

// catchUpPause lies between two questions to an authority that is catching up.
const catchUpPause = 100 * time.Millisecond

// askAll gets a JSON page from every authority. Those that fail, or are far behind a quorum, leave nil.
// One that is catching up with another that has answered is asked again, since each is so for a moment in every epoch.
func askAll[T any](ctx context.Context, authorities []consensus.Authority, path string, limit int64) ([]*T, error) {
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	client := fetch.NewClient(nil)
	answers, failures := make([]*T, len(authorities)), make([]error, len(authorities))
	var asking sync.WaitGroup
	var settled atomic.Int32
	var answered atomic.Bool
	for i, authority := range authorities {
		asking.Go(func() {
			body, err := fetch.Get(ctx, client, authority.Address, path, limit)
			for isCatchingUp(err) && answered.Load() && sleep(ctx, catchUpPause) == nil {
				body, err = fetch.Get(ctx, client, authority.Address, path, limit)
			}
			var answer T
			if err == nil {
				err = json.Unmarshal(body, &answer)
			}
			if failures[i] = err; err == nil {
				answers[i] = &answer
				answered.Store(true)
			}
			if int(settled.Add(1)) == consensus.Quorum(len(authorities)) {
				time.AfterFunc(stragglerWait, cancel)
			}
		})
	}
	asking.Wait()
	return answers, errors.Join(failures...)
}

func isCatchingUp(err error) bool {
	refusal, ok := errors.AsType[*fetch.Refusal](err)
	return ok && refusal.Status == http.StatusServiceUnavailable
}
