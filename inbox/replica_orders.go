package inbox

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"lanternpost/inbox/internal/pause"
)

// startTime is how long an order waits for a process that may only just have been started.
const startTime = 10 * time.Second

var errNoPeers = fmt.Errorf("%w: this inbox has no peers", errBadRequest)

// BeginEmpty begins each shard of a replicated inbox whose three replicas are all empty. That founds a new inbox, or gives
// up what a lost shard held. Every machine must run.
func (in *Inbox) BeginEmpty(ctx context.Context) error {
	if in.replicas == nil {
		return errNoPeers
	}
	return in.order(ctx, in.replicas.BeginEmpty)
}

// GoOnWithout lets the shards that wait for a dead peer serve again. If one of their other two machines has
// gone back to an earlier state, they lose what only the dead one had. If one is empty and the other not current, the inbox is held.
func (in *Inbox) GoOnWithout(ctx context.Context, peer string) error {
	if in.replicas == nil {
		return errNoPeers
	}
	place, found := in.replicas.Map().Find(withPeerPort(peer))
	if !found {
		return fmt.Errorf("%w: %q is not one of peers", errBadRequest, peer)
	}
	return in.order(ctx, func(ctx context.Context) error { return in.replicas.GoOnWithout(ctx, place) })
}

func (in *Inbox) order(ctx context.Context, give func(context.Context) error) error {
	_, err := using(ctx, in, func(ctx context.Context) (none struct{}, _ error) {
		if err := give(ctx); err != nil {
			return none, fmt.Errorf("%w: %w", errBadRequest, err)
		}
		return none, nil
	})
	return err
}

// BeginEmpty is [Inbox.BeginEmpty].
func (r *Remote) BeginEmpty(ctx context.Context) error { return r.order(ctx, "replicas/begin") }

// GoOnWithout is [Inbox.GoOnWithout].
func (r *Remote) GoOnWithout(ctx context.Context, peer string) error {
	return r.order(ctx, "replicas/without?"+url.Values{"peer": {peer}}.Encode())
}

func (r *Remote) order(ctx context.Context, path string) error {
	answer, err := r.open(ctx, http.MethodPost, path, nil)
	if err != nil {
		return err
	}
	return answer.Body.Close()
}

func (in *Inbox) serveBeginEmpty(r *request) (any, error) {
	return r.unlessBad(func(ctx context.Context) (any, error) {
		return nil, in.logged(ctx, "began the empty shards", in.BeginEmpty(ctx))
	})
}

func (in *Inbox) serveGoOnWithout(r *request) (any, error) {
	peer := r.value("peer")
	return r.unlessBad(func(ctx context.Context) (any, error) {
		return nil, in.logged(ctx, "went on without a peer", in.GoOnWithout(ctx, peer))
	})
}

func (c Config) beginReplicas(ctx context.Context) error {
	remote, err := ConnectHere(c)
	if err != nil {
		return err
	}
	for began := time.Now(); ; {
		if _, err := remote.Replicas(ctx); err == nil {
			return remote.BeginEmpty(ctx)
		} else if time.Since(began) > startTime || !pause.For(ctx, openPause/4) {
			return errors.Join(errors.New("a replicated inbox must run on all its machines first"), err)
		}
	}
}
