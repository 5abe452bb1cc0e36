package store

import (
	"context"
	"testing"
	"time"

	"lanternpost/inbox/internal/store/machine/machinetest"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// Each write ends a fickle leader's tenure, so a call whose repeats each write a later time would never return.
func TestARepeatedSignOfLifeWritesNothing(t *testing.T) {
	t.Parallel()
	machinetest.Rerun(t, machinetest.Fickle, func(t *testing.T) {
		p, s := start(t, nil, roomy), newSource(1)
		body, attachment := NewBodyID(), message.AttachmentID{1}
		first := message.Position{Number: 1}
		large, file := s.batch(), s.batch()
		large.Messages = []Incoming{{Position: first, Body: make([]byte, message.ChunkSize), Of: body, Size: 2 * message.ChunkSize}}
		file.Attachment, file.Messages = attachment, []Incoming{{Position: first, Body: message.Encode(nil, int64(message.ChunkSize))}}
		save := func(ctx context.Context, batch Batch) error {
			outcome, err := p.Append(ctx, batch)
			if err == nil && outcome.Refusal != 0 {
				return outcome.Refusal
			}
			return err
		}
		testkit.Must(0, save(t.Context(), large))
		testkit.Must(0, save(t.Context(), file))
		large.Arriving, large.Spool, file.Arriving = true, body, true

		type dates struct{ spool, upload, lease int64 }
		stored := func() (d dates) {
			p.onLeader(s.id, func(leader *shard) error {
				spool, err := fetch[spoolRecord](t.Context(), leader, spoolKey(leader.alias(s.id), body))
				if err != nil {
					return err
				}
				upload, err := fetch[uploadRecord](t.Context(), leader, uploadKey(leader.alias(s.id), attachment))
				d = dates{spool.Active, upload.Active, spool.Renewed}
				return err
			})
			return d
		}
		for name, sign := range map[string]func(context.Context) error{
			"a large message": func(ctx context.Context) error { return save(ctx, large) },
			"an upload":       func(ctx context.Context) error { return save(ctx, file) },
			"a lease": func(ctx context.Context) error {
				return p.do(ctx, p.of(s.id), &renewCall{discardCall{stream: s.id, body: body}})
			},
		} {
			p.passed.Add(int64(MaxAttemptPause / 4))
			before, attempts := stored(), 0
			err := sign(WithCaller(t.Context(), func() bool {
				p.passed.Add(int64(time.Millisecond))
				attempts++
				return attempts > 100
			}))
			if after := stored(); err != nil || after == before {
				t.Errorf("%s: got %v after %d attempts, and the dates went from %v to %v", name, err, attempts, before, after)
			}
		}
	})
}
