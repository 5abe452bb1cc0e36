package replay

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/exact"
)

// holdupsOf plays one upload, or one message and its reply, and returns what the source was told that it waits for.
func holdupsOf(t *testing.T, transfer Flow, changes ...string) (told []lanternpost.Awaited) {
	config := Config{Scenario: Small{Entries: 2, Exits: 2}.With(transfer), Changes: changes, Seed: exact.Seed(t)}
	inWorld(t, config, func(t *testing.T, w *world) {
		w.witness = newWitness(w)
		p := newPost(w)
		w.boot(func(ctx context.Context, h *host) { p.services[h.index].run(ctx) })
		w.meter.start(w)
		w.startChanges()
		s := p.sources[0]
		stream := testkit.Must(s.open(w.hosts[s.Client].gateway.Load()))
		ctx, cancel := context.WithTimeout(w.ctx, 5*time.Minute)
		go func() {
			defer cancel()
			var err error
			if files := s.attachments[0].files; len(files) > 0 {
				content := bytes.NewReader(files[0].content(false))
				_, err = stream.Attach(ctx, lanternpost.Attachment{Name: "file", Content: content, Size: content.Size()})
			} else if _, err = stream.Send(ctx, s.messages[0].content(false)); err == nil {
				_, err = stream.Receive(ctx)
			}
			if err != nil {
				t.Error(err)
			}
		}()
		for holdup := range stream.WatchHoldups(ctx) {
			if t.Log(w.meter.elapsed(), holdup); holdup.Awaits != lanternpost.AwaitsNothing {
				told = append(told, holdup.Awaits)
			}
		}
		t.Log("it ended after", w.meter.elapsed())
	})
	return told
}

func TestASlowLineIsNoHoldup(t *testing.T) {
	t.Parallel()
	for way, transfer := range map[string]Flow{"up": {Bytes: 300_000}, "down": {Bytes: 100, ReplyBytes: 300_000}} {
		for _, buffer := range []string{"500ms", "4s", "32s"} {
			t.Run(way+" "+buffer, func(t *testing.T) {
				told := holdupsOf(t, transfer, "client0 mbit=0.064 buffer="+buffer)
				if len(told) > 0 {
					t.Errorf("it awaited %q", told)
				}
			})
		}
	}
}

func TestALineThatAlmostStopsIsNamed(t *testing.T) {
	t.Parallel()
	told := holdupsOf(t, Flow{Bytes: 100, ReplyBytes: 200_000}, "client0 mbit=0.064 buffer=8s", "12s-30s client0 mbit=0.004 buffer=8s")
	if !slices.Equal(slices.Compact(told), []lanternpost.Awaited{lanternpost.AwaitsLine}) {
		t.Errorf("it awaited %q", told)
	}
}

func TestASlowLineHidesNoFault(t *testing.T) {
	t.Parallel()
	for fault, want := range map[string]lanternpost.Awaited{
		"client0 cut": lanternpost.AwaitsEntry,
		"middle0,middle1,middle2,middle3,exit0,exit1 cut": lanternpost.AwaitsCircuit,
		"destination0 kill": lanternpost.AwaitsInbox,
	} {
		t.Run(string(want), func(t *testing.T) {
			if told := holdupsOf(t, Flow{Bytes: 300_000}, "client0 mbit=0.064 buffer=4s", "10s-35s "+fault); !slices.Contains(told, want) {
				t.Errorf("it awaited %q", told)
			}
		})
	}
}
