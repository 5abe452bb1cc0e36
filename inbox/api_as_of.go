package inbox

import (
	"context"
	"errors"
	"fmt"
	"net/url"

	"lanternpost/inbox/internal/store"
)

// asOfTries is how often a Remote makes a call that others keep overtaking.
const asOfTries = 64

var errEmptyAsOf = fmt.Errorf("%w: as_of is empty", errBadRequest)

type asOfBody struct {
	AsOf store.AsOf `json:"as_of"`
}

func (r *request) asOf() store.AsOf {
	if r.unread.Has("as_of") && r.unread.Get("as_of") == "" { // as from a script whose reading has failed
		r.refuse(errEmptyAsOf)
	}
	return store.AsOf(r.value("as_of"))
}

func (in *Inbox) serveNow(r *request, read func(context.Context) (store.AsOf, error)) (any, error) {
	return r.unlessBad(func(ctx context.Context) (any, error) {
		asOf, err := using(ctx, in, read)
		return asOfBody{asOf}, err
	})
}

func (in *Inbox) serveStreamNow(r *request) (any, error) {
	stream := r.stream("stream")
	return in.serveNow(r, func(ctx context.Context) (store.AsOf, error) { return in.store.StreamNow(ctx, stream) })
}

func (in *Inbox) serveConsumerNow(r *request) (any, error) {
	return in.serveNow(r, func(ctx context.Context) (store.AsOf, error) { return in.store.ConsumerNow(ctx, r.value("name")) })
}

func (in *Inbox) serveTokenNow(r *request) (any, error) {
	return in.serveNow(r, func(ctx context.Context) (store.AsOf, error) {
		token, err := in.tokenNamed(ctx, r.value("name"))
		return tokenAsOf(token), err
	})
}

func tokenAsOf(token Token) store.AsOf { return store.AsOf(fmt.Sprintf("%x", token.Digest[:8])) }

// changeAsOfNow makes a call on what the path subject names, such that it touches nothing later if it arrives late.
func (r *Remote) changeAsOfNow(ctx context.Context, method, subject, part string, query url.Values) error {
	_, err := whileOutdated(func() (any, error) {
		if asOf, err := r.now(ctx, subject); err != nil {
			return nil, err
		} else if asOf != "" {
			query.Set("as_of", string(asOf))
		}
		return fetch[any](ctx, r, method, subject+part+"?"+query.Encode(), nil)
	})
	return err
}

// now returns nothing if the inbox runs an earlier release, or the token may not ask.
func (r *Remote) now(ctx context.Context, subject string) (store.AsOf, error) {
	now, err := get[asOfBody](ctx, r, "%s/now", subject)
	if errors.Is(err, errBadRequest) || errors.Is(err, ErrForbidden) {
		return "", nil
	}
	return now.AsOf, err
}
