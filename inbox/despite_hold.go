package inbox

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"lanternpost/inbox/internal/store"
)

// holdHeader has the AsOf of a hold in spite of which a request is to change something.
const holdHeader = "Lanternpost-Hold"

type consentKey struct{}

// consent is a caller's word on holds.
type consent struct {
	accepts func(Hold) bool

	mu    sync.Mutex
	named AsOf // by a Remote
}

// DespiteHold returns a context whose replies, withdrawals, deletions and bans also go to a held inbox, if accepts agrees.
// They otherwise get [ErrHeld], since they are lost unless the operator resumes that very store.
func DespiteHold(ctx context.Context, accepts func(Hold) bool) context.Context {
	return context.WithValue(ctx, consentKey{}, &consent{accepts: accepts})
}

func (r *request) takeHold() {
	if named := AsOf(r.Header.Get(holdHeader)); named != "" {
		r.Request = r.WithContext(DespiteHold(r.Context(), func(hold Hold) bool { return hold.AsOf == named }))
	}
}

// changing is using, for a call whose effect must not be lost with a held store.
func changing[T any](ctx context.Context, in *Inbox, call func(context.Context) (T, error)) (T, error) {
	return using(ctx, in, func(ctx context.Context) (T, error) {
		if c, given := ctx.Value(consentKey{}).(*consent); given {
			if hold, err := in.store.Held(ctx); err == nil && hold != nil && c.accepts(*hold) {
				return call(ctx)
			}
		}
		return call(store.OnlyIfServing(ctx))
	})
}

func (in *Inbox) change(ctx context.Context, call func(context.Context) error) error {
	_, err := changing(ctx, in, func(ctx context.Context) (any, error) { return nil, call(ctx) })
	return err
}

func nameHold(request *http.Request) {
	if c, given := request.Context().Value(consentKey{}).(*consent); given {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.named != "" {
			request.Header.Set(holdHeader, string(c.named))
		}
	}
}

// agreesToHold follows a call that has failed, and reports whether its repeat will name the inbox's hold.
func (r *Remote) agreesToHold(ctx context.Context, method string, failure error) bool {
	c, given := ctx.Value(consentKey{}).(*consent)
	if !given || method == http.MethodGet || !errors.Is(failure, ErrHeld) {
		return false
	}
	status, err := r.Status(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil || status.Held == nil || status.Held.AsOf != c.named && !c.accepts(*status.Held) {
		return false
	}
	c.named = status.Held.AsOf
	return true
}

// settleHeld fails a batch as a whole if all of it was held, so that a Remote turns to another machine.
// Shards resume one by one, so if only some of it was, it lets any resumption finish, and adds the rest.
func (in *Inbox) settleHeld(ctx context.Context, drafts []store.Draft, results []Sent) ([]Sent, error) {
	var held []*Sent
	var rest []store.Draft
	for i := range results {
		if errors.Is(results[i].Err, ErrHeld) {
			held, rest = append(held, &results[i]), append(rest, drafts[i])
		}
	}
	if held == nil {
		return results, nil
	} else if len(held) == len(results) {
		return nil, ErrHeld
	}
	_, _ = using(ctx, in, in.store.Held) // if that fails, they are held again
	added, _ := in.addDrafts(ctx, rest)  // or else they stay so
	for i, result := range added {
		*held[i] = result
	}
	return results, nil
}
