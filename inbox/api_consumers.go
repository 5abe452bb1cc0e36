package inbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"lanternpost/inbox/internal/store"
)

const (
	maxWait = 5 * time.Minute
	// maxStepBytes leaves room for white space around a page's refs.
	maxStepBytes = 256 * MaxPage
	skipAll      = "all"
)

// stepBody is a Step in JSON.
type stepBody struct {
	Ack    upToPage[Ref] `json:"ack,omitzero"`
	Delete bool          `json:"delete,omitzero"`
	Shard  int           `json:"shard,omitzero"`
	Limit  int           `json:"limit,omitzero"`
	Wait   float64       `json:"wait,omitzero"` // seconds
}

// parseStep reads the JSON of a step, which may be left out.
func parseStep(body []byte) (Step, error) {
	var s stepBody
	if len(bytes.TrimSpace(body)) == 0 {
		return Step{}, nil
	} else if err := decodeStrictly(body, &s, "a JSON object with ack, delete, shard, limit or wait"); err != nil {
		return Step{}, err
	} else if s.Shard < 0 || s.Limit < 0 || s.Wait < 0 {
		return Step{}, fmt.Errorf("%w: shard, limit and wait cannot be negative", errBadRequest)
	}
	return Step{s.Ack, s.Delete, s.Shard, s.Limit, time.Duration(min(s.Wait, maxWait.Seconds()) * float64(time.Second))}, nil
}

// serveNext holds no memory of a request or a page while it waits.
func (in *Inbox) serveNext(r *request) (any, error) {
	name := r.value("name")
	step, err := r.withBody(in.transit.steps, maxStepBytes, func(_ context.Context, body []byte) (any, error) { return parseStep(body) })
	if err != nil {
		return nil, err
	} else if r.needHorizon(); r.lacks != nil && len(step.(Step).Ack) > 0 {
		return nil, r.lacks
	}
	within := func(memory int64, step Step) ([]Message, error) {
		messages, err := withMemory(in, r, step.Shard, memory, func(ctx context.Context) ([]Message, error) {
			return in.nextNow(ctx, name, step, memory < pageMemory)
		})
		if len(messages) == 0 {
			r.pages.keep(0)
		}
		return messages, err
	}
	return in.await(r.Context(), step.(Step), func(step Step) ([]Message, error) {
		// A step takes a round trip between replicas, so many must fit at once. To find that a page is not small takes another.
		wasLarge := in.largePages.of(step)
		if !in.server.Alone && !wasLarge.Load() {
			if messages, err := within(smallPageMemory, step); !errors.Is(err, store.ErrLargePage) {
				return messages, err
			}
			step.Ack, step.Delete = nil, false
		}
		messages, err := within(pageMemory, step)
		wasLarge.Store(bodyBytes(messages) > store.SmallPage/2) // the rest of their rows may be as much
		return messages, err
	})
}

// largePages remember whether each shard's last page was large. The first is for the steps that take turns.
type largePages [1 + store.MaxShards]atomic.Bool

// of remembers nothing of a step that is taken only for its refs.
func (l *largePages) of(step Step) *atomic.Bool {
	if step.Limit == 1 || step.Shard >= len(l) {
		return new(atomic.Bool)
	}
	return &l[step.Shard]
}

func bodyBytes(messages []Message) (size int) {
	for _, m := range messages {
		size += len(m.Body)
	}
	return size
}

var errSkipsAll = fmt.Errorf("%w: a skip takes no place, which a restore could give to a new message. "+
	"Give skip=all, and as_of from GET /v1/consumers/NAME/now: it passes what had been saved by then", errBadRequest)

func (in *Inbox) serveSkip(r *request) (any, error) {
	name, asOf := r.value("name"), r.asOf("consumers/NAME")
	shard := int(min(r.number("shard"), store.MaxShards+1))
	if r.value("skip") != skipAll {
		r.refuse(errSkipsAll)
	}
	return r.unlessBad(func(ctx context.Context) (any, error) { return nil, in.skip(ctx, shard, name, asOf) })
}
