package inbox

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"lanternpost/inbox/internal/store"
)

// asOfTries is how often a Remote makes a call that others keep overtaking.
const asOfTries = 64

var (
	// errPrecondition refuses a request that could do harm if it arrived late or twice. Its details say how to comply.
	errPrecondition = errors.New("nothing was done")
	errNoKey        = fmt.Errorf("%w: a reply needs a key, such as the id of the message that it answers, so that it can be repeated or withdrawn if no answer comes", errPrecondition)
	errEmptyAsOf    = fmt.Errorf("%w: as_of is empty", errBadRequest)
)

type asOfBody struct {
	AsOf store.AsOf `json:"as_of"`
}

// asOf reads the precondition of a call on what the path subject names.
func (r *request) asOf(subject string) store.AsOf {
	if !r.unread.Has("as_of") {
		r.lack(fmt.Errorf("%w: read as_of from GET /v1/%s/now, and add it to this call's query, so that the call can touch nothing later", errPrecondition, subject))
	} else if r.unread.Get("as_of") == "" { // as from a script whose reading has failed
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

// errUnknownOutcome is for a call that must not be made anew, since it may have been outdated by its own first try.
var errUnknownOutcome = errors.New("a machine failed during the call, and another call has come since: see whether it has taken effect before you repeat it")

// doubtKey is the key under which a call's context may hold a *bool, which is set once a try has failed that may have taken effect.
type doubtKey struct{}

// changeAsOf returns ErrOutdated only if the call has done nothing.
func (r *Remote) changeAsOf(ctx context.Context, method, path string, query url.Values, asOf AsOf) error {
	var doubted bool
	query.Set("as_of", string(asOf))
	_, err := fetch[any](context.WithValue(ctx, doubtKey{}, &doubted), r, method, path+"?"+query.Encode(), nil)
	if doubted && errors.Is(err, ErrOutdated) {
		return errUnknownOutcome
	}
	return err
}

// changeAsOfNow makes a call on what the path subject names, such that it touches nothing later if it arrives late.
func (r *Remote) changeAsOfNow(ctx context.Context, method, subject, part string, query url.Values) error {
	_, err := whileOutdated(func() (any, error) {
		now, err := get[asOfBody](ctx, r, "%s/now", subject)
		if err != nil {
			return nil, err
		}
		return nil, r.changeAsOf(ctx, method, subject+part, query, now.AsOf)
	})
	return err
}

// DropConsumer is [Inbox.DropConsumer].
func (r *Remote) DropConsumer(ctx context.Context, name string) error {
	var left AsOf // the shards that have yet to drop it, once others have
	_, err := whileOutdated(func() (any, error) {
		now, err := r.ConsumerNow(ctx, name)
		if err == nil {
			err = r.changeAsOf(ctx, http.MethodDelete, "consumers/"+pathWord(name), url.Values{}, store.Within(now, left))
		}
		if part, ok := errors.AsType[store.OutdatedPart](err); ok {
			left = part.Left
		}
		return nil, err
	})
	return err
}
