package directory

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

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

// Publish hands d to every authority, and keeps trying until a quorum has it.
// Call it when d changes, and now and then while the relay is not listed. dial may be nil.
func Publish(ctx context.Context, authorities []consensus.Authority, identity *keys.Identity, d Descriptor, dial fetch.Dial) error {
	d.ID, d.Revision = identity.ID(), uint64(max(1, time.Now().UnixMilli()))
	if _, err := OpenDescriptor(d.Sign(identity)); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client, results := fetch.NewClient(dial), make(chan error)
	for _, authority := range authorities {
		go func() { results <- deliver(ctx, client, authority, identity, d) }()
	}
	var failures []error
	accepted, quorum := 0, consensus.Quorum(len(authorities))
	for range authorities {
		if err := <-results; err != nil {
			if failures = append(failures, err); len(failures) > len(authorities)-quorum {
				cancel()
			}
		} else if accepted++; accepted == quorum {
			defer time.AfterFunc(stragglerWait, cancel).Stop()
		}
	}
	if accepted >= quorum {
		return nil
	}
	return fmt.Errorf("%d of %d authorities took the descriptor: %w", accepted, len(authorities), failures[0])
}

func deliver(ctx context.Context, client *http.Client, to consensus.Authority, identity *keys.Identity, d Descriptor) error {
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
		case refusal != nil && refusal.Status == http.StatusConflict: // this clock was once ahead; the answer is the proof
			if held, err := OpenDescriptor(refusal.Body); err == nil && held.ID == d.ID {
				d.Revision = max(d.Revision, held.Revision+1)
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

// Standing is how the authorities see a relay. Weights are in kbit/s.
type Standing struct {
	// Answered counts the authorities that answered; Known, those that hold the
	// relay's descriptor; Reachable, those that reach it; Measured, those that have probed it.
	Answered, Known, Reachable, Measured int

	// The rest is as of Epoch, the newest agreed.
	Epoch        uint64
	Listed       bool
	Side         consensus.Side
	MeasuredKbit uint32
	CapacityKbit uint32
	Weight       uint32
	FullWeight   uint32
	HeldBy       string // what keeps Weight under FullWeight, or the relay unlisted
	EpochsToFull int
	FullAt       time.Time // zero unless EpochsToFull is positive
}

// Explain asks every authority about a relay. The answers are unsigned, and for people only.
func Explain(ctx context.Context, authorities []consensus.Authority, relay keys.ID) (Standing, error) {
	ctx, cancel := context.WithTimeout(ctx, stragglerWait)
	defer cancel()
	client := fetch.NewClient(nil)
	answers, failures := make([]Standing, len(authorities)), make([]error, len(authorities))
	var asking sync.WaitGroup
	for i, authority := range authorities {
		asking.Go(func() {
			body, err := fetch.Get(ctx, client, authority.Address, "/v1/relay/"+relay.String(), 4096)
			if err == nil {
				err = json.Unmarshal(body, &answers[i])
			}
			answers[i].Answered, failures[i] = int(bit(err == nil, 1)), err
		})
	}
	asking.Wait()
	answers = slices.DeleteFunc(answers, func(s Standing) bool { return s.Answered == 0 })
	if len(answers) == 0 {
		return Standing{}, fmt.Errorf("no authority answered: %w", errors.Join(failures...))
	}
	slices.SortFunc(answers, func(a, b Standing) int { return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Weight, b.Weight)) })
	result := answers[len(answers)/2]
	result.Answered, result.Known, result.Reachable, result.Measured = len(answers), 0, 0, 0
	for _, s := range answers {
		result.Known += int(bit(s.Known > 0, 1))
		result.Reachable += int(bit(s.Reachable > 0, 1))
		result.Measured += int(bit(s.Measured > 0, 1))
	}
	result.HeldBy = strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return '?'
	}, result.HeldBy)
	return result, nil
}
