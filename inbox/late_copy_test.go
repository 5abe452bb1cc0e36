package inbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// nextRun resumes a stream as an app does, which cannot know what its last run has sent.
func (r *rig) nextRun(state message.State, dial message.Dial) *message.Stream {
	stream := message.OpenAt(r.ctx, state, message.Route{Resumed: true, Dial: func(ctx context.Context, _ string) (net.Conn, error) { return dial(ctx) }})
	r.t.Cleanup(func() { stream.Close() })
	return stream
}

// crash runs send until an exit stalls with its content, or with its hello too. That run can dial no more.
// deliver ends the stall, and returns once the run has a receipt or wants another connection.
func (r *rig) crash(state message.State, helloToo bool, send func(*message.Stream) error) (deliver func()) {
	stalled, release, over := make(chan struct{}, 1), make(chan struct{}), make(chan struct{}, 100)
	var armed, dead atomic.Bool
	stall := func(p []byte) error {
		if armed.Load() && (helloToo || len(p) > 4000) && !dead.Swap(true) {
			stalled <- struct{}{}
			<-release
		}
		return nil
	}
	crashed := r.nextRun(state, func(ctx context.Context) (net.Conn, error) {
		if !dead.Load() {
			return r.via(nil, stall)(ctx)
		}
		over <- struct{}{}
		<-ctx.Done()
		return nil, ctx.Err()
	})
	must(crashed.Welcome(r.ctx))
	armed.Store(true)
	go func() {
		_ = send(crashed)
		over <- struct{}{}
	}()
	<-stalled
	return func() {
		close(release)
		<-over
	}
}

// An app has crashed with something on its way, which the exit delivers only after the next run has been refused.
func TestWhatIsRefusedDoesNotArriveLate(t *testing.T) {
	t.Parallel()
	content := noise(30_000)
	for name, test := range map[string]struct {
		config        Config
		upload, hello bool
		others        int // later refusals of other files
		want          error
	}{
		"a message over the quota":       {config: Config{Quota: 50_000}, want: message.ErrQuota},
		"a message at a full inbox":      {config: Config{Capacity: 60_000}, want: ErrFull},
		"a file, with its hello":         {config: Config{Quota: 50_000}, upload: true, hello: true, want: message.ErrQuota},
		"a file, after many others":      {config: Config{Quota: 50_000}, upload: true, hello: true, others: 20, want: message.ErrQuota},
		"a message, after as many files": {config: Config{Quota: 50_000}, others: 20, want: message.ErrQuota},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, onDisk(vfs.NewMem()), test.config)
			send := func(source *message.Stream) error {
				if test.upload {
					return source.Attach(r.ctx, file("scan", content, "key"))
				}
				return r.send(source, string(content))
			}
			source := r.source()
			check(errors.Join(r.send(source, string(noise(30_000))), source.Close()))
			state := stored(source)
			deliver := r.crash(state, test.hello, send)

			r.wantError(send(r.nextRun(state, r.dial)), message.ErrRefused, test.want)
			again := r.nextRun(state, r.dial)
			for i := range test.others {
				r.wantError(again.Attach(r.ctx, file("other", content, fmt.Sprint(i))), message.ErrRefused, test.want)
			}
			check(r.Delete(r.ctx, r.all()[0].Ref))
			deliver()
			r.wantTexts()

			check(send(again))
			if saved := r.all(); len(saved) != 1 {
				t.Errorf("after another try the inbox has %d", len(saved))
			}
		})
	}
}

// A restore takes the fence, but also every key that opens what a crashed run has left with an exit.
func TestWhatIsRefusedDoesNotArriveAfterARestore(t *testing.T) {
	t.Parallel()
	for _, restores := range []bool{false, true} {
		r := newRestorableWith(t, Config{Quota: 50_000})
		source, text := r.source(), string(noise(3000))
		check(errors.Join(r.send(source, string(noise(48_000))), source.Close()))
		r.backUp()
		r.publishPrekey()
		state := stored(source)
		kept := r.firstFlight(state, text)
		if restores {
			r.wantError(r.send(r.nextRun(state, r.dial), text), message.ErrRefused, message.ErrQuota)
			r.restore()
		}
		check(r.Delete(r.ctx, r.all()[0].Ref))
		exit := must(r.dial(r.ctx))
		must(exit.Write(kept))
		check(exit.(*net.TCPConn).CloseWrite())
		_, _ = io.Copy(io.Discard, exit)
		if check(exit.Close()); restores {
			r.wantTexts()
		} else { // which shows that the copy could arrive
			r.eventually("the late copy", func() bool { return len(r.all()) == 1 })
		}
	}
}

// firstFlight returns all that a run writes before any answer, which has a text as early data. The inbox gets none of it.
func (r *rig) firstFlight(state message.State, text string) (kept []byte) {
	near, far := net.Pipe()
	defer far.Close()
	queued := make(chan struct{})
	crashed := r.resumeVia(state, func(context.Context) (net.Conn, error) { <-queued; return near, nil })
	must(crashed.Send(r.ctx, []byte(text)))
	for close(queued); len(kept) < len(text)+2000; {
		chunk := make([]byte, 64<<10)
		kept = append(kept, chunk[:must(far.Read(chunk))]...)
	}
	return kept
}

func TestAFenceOutlastsARestartAndStopsWhatFollowsARepeat(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{Quota: 50_000})
	source, first := r.source(), string(noise(30_000))
	check(errors.Join(r.send(source, string(noise(30_000))), source.Close()))
	state := stored(source)
	r.wantError(r.send(r.nextRun(state, r.dial), first, "second"), message.ErrRefused, message.ErrQuota)
	check(r.Delete(r.ctx, r.all()[0].Ref))
	r.restart()
	again := r.nextRun(state, r.dial)
	check(errors.Join(r.send(again, first), again.Close()))

	before := r.fencedOff()
	check(r.send(r.nextRun(state, r.dial), first, "second"))
	after := r.fencedOff()
	if after == before {
		t.Error("a hello that may be older than the refusal has saved a message")
	}
	check(r.send(r.nextRun(stored(again), r.dial), "second", "third"))
	if r.fencedOff() != after {
		t.Error("a state from after the refusal had to ask again")
	}
}

// fencedOff returns the metric of the connections that a fence has stopped.
func (r *rig) fencedOff() string {
	answer := httptest.NewRecorder()
	r.metricsHandler().ServeHTTP(answer, httptest.NewRequest("GET", "/metrics", nil))
	return regexp.MustCompile(`reason="fenced"} \d+`).FindString(answer.Body.String())
}

// brimming is a database whose disk can become too full for any commit.
type brimming struct {
	kv.DB
	full *atomic.Bool
}

func (b brimming) Update(ctx context.Context, apply func(kv.Tx) (kv.Changes, error)) error {
	if b.full.Load() {
		return kv.ErrFull
	}
	return b.DB.Update(ctx, apply)
}

func TestAResumedStreamCallsNothingRefusedThatIsNotFenced(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	open := onDisk(vfs.NewMem())
	r := newRig(t, func() (kv.DB, error) { return brimming{must(open()), &full}, nil }, Config{})
	closed, refused := r.nextRun(r.newState(), r.dial), r.nextRun(r.newState(), r.dial)
	must(closed.Welcome(r.ctx))
	must(refused.Welcome(r.ctx))
	check(closed.Close())
	r.wantError(r.send(closed, "tip"), message.ErrUnknown, message.ErrClosed)
	full.Store(true)
	defer full.Store(false)
	r.wantError(r.send(refused, "tip"), message.ErrUnknown, ErrFull)
}
