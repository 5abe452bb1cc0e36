package replay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/exact"
)

func TestFilesLeaveAShrunkenExitOnlyWithTwoExits(t *testing.T) {
	t.Parallel()
	for _, two := range []bool{false, true} {
		result := PlayMessages(t, Config{
			Scenario: Small{Entries: 2, Exits: 2}.With(Flow{Users: 12, Bytes: 1_500_000}), Changes: []string{"exit0 mbit=0.5"},
			Seed: exact.Seed(t), TwoExits: two, Drain: 10 * time.Minute,
		})
		// One file alone takes 24 s at that exit.
		if longest := slices.Max(result.Waits); len(result.Violations) > 0 || two != (longest < 24*time.Second) {
			t.Errorf("with TwoExits %v, a file took %v; broken promises: %v", two, longest, result.Violations)
		}
	}
}

// Each source asks for a file by a message. One exit crawls, and exits and the inbox die around the time of the moves.
func TestDownloadsThatChangeExitsArriveWholeThroughFaults(t *testing.T) {
	t.Parallel()
	d, dir := draw{Rand: rand.New(rand.NewPCG(exact.Seed(t), 0))}, t.TempDir()
	config := Config{
		Scenario: Small{Entries: 2, Exits: 2}.With(Flow{Users: 4, Bytes: 1}), Changes: []string{"exit0 mbit=0.5"}, Seed: exact.Seed(t), TwoExits: true,
	}
	for _, target := range []string{"exit0", "exit1", "destination0"} {
		from := d.span(2*time.Second, 12*time.Second)
		config.Changes = append(config.Changes, fmt.Sprintf("%v-%v %s kill", from, from+d.span(100*time.Millisecond, 3*time.Second), target))
	}
	content := func(name []byte) []byte {
		body := make([]byte, []int{300_000, 900_000, 2_500_000}[name[1]])
		_, _ = rand.NewChaCha8([32]byte{name[0], name[1]}).Read(body)
		return body
	}
	inWorld(t, config, func(t *testing.T, w *world) {
		w.witness = newWitness(w)
		p := newPost(w)
		for _, s := range p.services {
			s.answer = func(ctx context.Context, in *inbox.Inbox, m inbox.Message) error {
				file := bytes.NewReader(content(m.Body))
				_, err := in.ReplyFile(ctx, m.Stream, inbox.Attachment{Name: "file", Size: file.Size()}, file, fmt.Sprint(m.Ref))
				return err
			}
		}
		w.boot(func(ctx context.Context, h *host) { p.services[h.index].run(ctx) })
		w.meter.start(w)
		w.startChanges()
		ctx, cancel := context.WithTimeout(w.ctx, 10*time.Minute)
		defer cancel()
		var all sync.WaitGroup
		for user, s := range p.sources {
			stream := testkit.Must(s.open(w.hosts[s.Client].gateway.Load()))
			all.Go(func() {
				for number := range byte(3) {
					name := []byte{byte(user), number}
					testkit.Must(stream.Send(ctx, name))
					file, path := testkit.Must(stream.Receive(ctx)).File, filepath.Join(dir, fmt.Sprintf("%x", name))
					all.Go(func() {
						err := stream.DownloadFile(ctx, *file, path, nil)
						if got, unread := os.ReadFile(path); err != nil || !bytes.Equal(got, content(name)) {
							t.Errorf("with %q, file %v came as %d bytes: %v", config.Changes, name, len(got), errors.Join(err, unread))
						}
					})
				}
			})
		}
		all.Wait()
		t.Log(config.Changes, "took", w.meter.elapsed())
		if broken := w.witness.conclude(); len(broken) > 0 {
			t.Error(broken)
		}
	})
}
