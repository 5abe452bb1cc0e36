package inbox

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"lanternpost/inbox/internal/store"
)

// ErrHeld is what a consumer or a named token gets from an inbox that has evidence that its store is old. Its sources wait.
// [Status] says why it is held, and [Inbox.Resume] ends that.
var ErrHeld = store.ErrHeld

type (
	// Hold says why an inbox is held.
	Hold = store.Hold
	// Cause is that of a hold. Its text form is copied, imported, went_back or restored.
	Cause = store.Cause
	// Resumption is an operator's word on a held store.
	Resumption = store.Resumption
)

// The causes of a hold. Only after the first two can the store be the latest.
const (
	Copied   = store.Copied
	Imported = store.Imported
	WentBack = store.WentBack
	Restored = store.Restored
)

const (
	// Latest says that no other copy of the store has served since this one did. It changes nothing else.
	Latest = store.Latest
	// WentBackSendReplies gives up what the store lacks, and deletes the named tokens, since any may have been revoked.
	// The store's untaken replies are sent, although some may have been withdrawn in the time that it lacks.
	WentBackSendReplies = store.WentBackSendReplies
	// WentBackWithdrawReplies withdraws those replies instead. It spares the ones that were posted during the hold.
	WentBackWithdrawReplies = store.WentBackWithdrawReplies
)

var resumptions = map[Resumption]string{Latest: "latest", WentBackSendReplies: "went_back_send", WentBackWithdrawReplies: "went_back_withdraw"}

// Resume ends the hold that [Status] has shown with asOf, or returns ErrOutdated if another has taken its place. If it fails,
// the whole inbox has resumed or the whole is still held, as [Inbox.Status] then says.
func (in *Inbox) Resume(ctx context.Context, how Resumption, asOf AsOf) error {
	if resumptions[how] == "" {
		return fmt.Errorf("%w: how must be latest, went_back_send or went_back_withdraw", errBadRequest)
	} else if err := in.checkAlone(ctx); err != nil {
		return err
	}
	return in.do(ctx, func(ctx context.Context) error {
		if err := in.checkMastheadConfirmed(ctx); err != nil {
			return err
		}
		return in.store.Resume(ctx, how, asOf)
	})
}

// Resume is [Inbox.Resume].
func (r *Remote) Resume(ctx context.Context, how Resumption, asOf AsOf) error {
	answer, err := r.open(ctx, http.MethodPost, "resume?"+url.Values{"how": {resumptions[how]}, "as_of": {string(asOf)}}.Encode(), nil)
	if err != nil {
		return err
	}
	return answer.Body.Close()
}

func (in *Inbox) serveResume(r *request) (any, error) {
	word, asOf, how := r.value("how"), AsOf(r.value("as_of")), Resumption(0)
	for known, name := range resumptions {
		if name == word {
			how = known
		}
	}
	return r.unlessBad(func(ctx context.Context) (any, error) {
		return nil, in.logged(ctx, "resumed the inbox as "+word, in.Resume(ctx, how, asOf))
	})
}

// BeginEmpty begins the shards that have no store, and so gives up whatever they held. A lone inbox must be stopped.
// A replicated one must run on all its machines, and is founded this way too.
func BeginEmpty(ctx context.Context, c Config) error {
	c, err := c.complete()
	if err != nil {
		return err
	}
	if c.isReplicated() {
		return c.beginReplicas(ctx)
	}
	c.beginsEmpty = true
	in, err := c.open(ctx)
	if err != nil {
		return err
	} else if !in.store.Fresh() {
		err = errors.New("every shard has a store, so none has begun empty")
	}
	return errors.Join(err, in.Close())
}

func (in *Inbox) onHold() {
	select {
	case in.newHolds <- struct{}{}:
	default:
	}
}

// spreadHolds keeps asking while the inbox is held, and so finishes a resumption whose caller or machine has gone.
func (in *Inbox) spreadHolds() {
	for again := (<-chan time.Time)(nil); ; {
		select {
		case <-in.newHolds:
		case <-again:
		case <-in.ctx.Done():
			return
		}
		again = nil
		if held, err := in.spreadHold(); held || err != nil {
			again = time.After(openPause)
		}
	}
}

func (in *Inbox) spreadHold() (held bool, _ error) {
	hold, err := in.store.SpreadHold(in.ctx)
	if hold != nil {
		in.warnedOfHold.Do(func() {
			in.logger.Error("the inbox is held, and serves no source until `lanternpost inbox resume`; see `lanternpost inbox status`", "cause", hold.Cause)
		})
	}
	return hold != nil, err
}
