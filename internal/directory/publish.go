package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
)

const (
	requestLimit = 10 * time.Second
	// stragglerWait is how long the last authorities get once a quorum has answered.
	stragglerWait = 3 * time.Second
)

// ErrRefused means that so many authorities refused a descriptor that trying again will not help.
var ErrRefused = errors.New("the authorities refused the descriptor")

// NewRevision returns the revision for a descriptor that is made now.
func NewRevision() uint64 { return uint64(max(1, time.Now().UnixMilli())) }

// Publish hands d to every authority, and keeps trying until a quorum has it. Call it when d changes, and
// then now and again with the same revision. Without one, d gets a new revision. dial may be nil.
func Publish(ctx context.Context, authorities []consensus.Authority, identity *keys.Identity, d Descriptor, dial fetch.Dial) error {
	return Republish(ctx, authorities, identity, d, dial, func(Descriptor) {})
}

// Republish is Publish, and also tells of each newer descriptor of the same key that d takes the place of. Calls to superseded overlap.
func Republish(ctx context.Context, authorities []consensus.Authority, identity *keys.Identity, d Descriptor, dial fetch.Dial, superseded func(Descriptor)) error {
	d.ID, d.Features, d.Revision = identity.ID(), consensus.Supported, cmp.Or(d.Revision, NewRevision())
	if _, err := OpenDescriptor(d.Sign(identity)); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client, results := fetch.NewClient(dial), make(chan error)
	for _, authority := range authorities {
		go func() { results <- deliver(ctx, client, authority, identity, d, superseded) }()
	}
	var failures []error
	accepted, quorum := 0, consensus.Quorum(len(authorities))
	for range authorities {
		err := <-results
		if err != nil {
			failures = append(failures, err)
		} else {
			accepted++
		}
		if len(failures) > len(authorities)-quorum {
			cancel()
		} else if err == nil && accepted == quorum {
			defer time.AfterFunc(stragglerWait, cancel).Stop()
		}
	}
	if accepted >= quorum {
		return nil
	}
	return fmt.Errorf("%d of %d authorities took the descriptor: %w", accepted, len(authorities), failures[0])
}

func deliver(ctx context.Context, client *http.Client, to consensus.Authority, identity *keys.Identity, d Descriptor, superseded func(Descriptor)) error {
	var last error
	for began := time.Now(); ; {
		attempt, cancel := context.WithTimeout(ctx, requestLimit)
		_, err := fetch.Do(attempt, client, http.MethodPost, to.Address, "/v1/descriptor", d.Sign(identity), 1024)
		cancel()
		var refusal *fetch.Refusal
		switch {
		case err == nil:
			return nil
		case errors.As(err, &refusal) && refusal.Status == http.StatusBadRequest:
			return fmt.Errorf("%w: %s says %w", ErrRefused, to.Address, err)
		case refusal != nil && refusal.Status == http.StatusConflict: // this clock was once ahead, or the key runs twice; the answer is the proof
			if held, err := OpenDescriptor(refusal.Body); err == nil && held.ID == d.ID {
				if held.Revision > d.Revision {
					superseded(held)
				}
				if d.Revision = max(d.Revision, held.Revision); d != held { // else an earlier call has raised it
					d.Revision++
				}
			}
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		pause := clamp(time.Since(began)/8, 50*time.Millisecond, time.Minute)
		if err := sleep(ctx, pause/2+rand.N(pause)); err != nil {
			return fmt.Errorf("%w: %w", err, last)
		}
	}
}
