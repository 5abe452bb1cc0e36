package inbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost/internal/message"
)

func emptyFile(t *testing.T) *os.File {
	file := must(os.Create(filepath.Join(t.TempDir(), "download")))
	t.Cleanup(func() { file.Close() })
	return file
}

func testFileDown(t *testing.T, r *rig) {
	var received atomic.Int64
	counted := r.via(func(p []byte) error {
		received.Add(int64(len(p)))
		return nil
	}, nil)
	source, content, remote := r.resumeVia(r.newState(), counted), noise(14<<20+5), r.remote()
	must(source.Welcome(r.ctx))
	id, described := source.State().ID(), Attachment{"a b&c.pdf", int64(len(content))}
	for range 2 {
		if number := must(remote.ReplyFile(r.ctx, id, described, bytes.NewReader(content), "key")); number != 1 {
			t.Fatalf("the file got number %d", number)
		}
	}
	must(remote.ReplyFile(r.ctx, id, Attachment{Name: "empty"}, strings.NewReader(""), "empty"))
	file, empty := *must(source.Receive(r.ctx)).File, *must(source.Receive(r.ctx)).File
	source.Keep(2)
	check(errors.Join(source.Flush(r.ctx), r.DeleteStream(r.ctx, id)))

	// Chat goes on while the download stands still, and then its process is killed.
	to := emptyFile(t)
	interrupted, kill := context.WithCancel(r.ctx)
	r.wantError(source.Download(interrupted, file, to, func(have int64) {
		if have == 4<<20+message.ChunkSize {
			check(r.send(source, "chat"))
			must(r.Reply(r.ctx, id, []byte("chat"), ""))
			source.Keep(must(source.Receive(r.ctx)).Number)
			r.eventually("the service sees progress", func() bool { return must(remote.Replies(r.ctx, id, 0, 1))[0].Fetched == 4<<20 })
			kill()
		}
	}), context.Canceled)
	if reply := must(remote.Replies(r.ctx, id, 0, 1))[0]; reply.Taken || *reply.Attachment != described {
		t.Fatalf("half a file is %+v", reply)
	}
	check(source.Close())
	r.restart()

	received.Store(0)
	source = r.resumeVia(stored(source), counted)
	check(source.Download(r.ctx, file, to, nil))
	if !bytes.Equal(must(os.ReadFile(to.Name())), content) || received.Load() > 10<<20+100_000 {
		t.Errorf("the file has changed, or its end took %d bytes", received.Load())
	}
	check(source.Download(r.ctx, empty, emptyFile(t), nil))
	r.wantError(source.Download(r.ctx, file, emptyFile(t), nil), message.ErrRemoved)
	check(r.DeleteStream(r.ctx, id))
	r.wantEmpty()
}

func testFileRefusals(t *testing.T, r *rig) {
	source := r.source()
	must(source.Welcome(r.ctx))
	id := source.State().ID()
	for _, service := range []interface {
		ReplyFile(context.Context, StreamID, Attachment, io.Reader, string) (uint64, error)
	}{r, r.remote()} {
		_, err := service.ReplyFile(r.ctx, id, Attachment{Size: 2 << 20}, bytes.NewReader(noise(2<<20)), "large")
		r.wantError(err, ErrQuota)
		for _, size := range []int64{-1, 0, 900_001} {
			if _, err := service.ReplyFile(r.ctx, id, Attachment{Size: size}, bytes.NewReader(noise(900_000)), fmt.Sprint(size)); err == nil {
				t.Errorf("900,000 bytes passed for %d", size)
			}
		}
		r.eventually("the parts are discarded", func() bool { return r.summary(id).Bytes == 0 })
	}
	must(r.ReplyFile(r.ctx, id, Attachment{Size: 1}, strings.NewReader("x"), "key"))
	_, err := r.Reply(r.ctx, id, []byte("x"), "key")
	r.wantError(err, ErrConflict)
}

// eventsOf returns a function that waits for a stream's next event.
func eventsOf(t *testing.T, events iter.Seq2[Event, error]) func(StreamID) Event {
	next, stop := iter.Pull2(events)
	t.Cleanup(stop)
	if first, err, _ := next(); first.Kind != Missed {
		t.Fatalf("the first event is %v, %v", first, err)
	}
	return func(id StreamID) Event {
		for {
			if event, err, _ := next(); err != nil {
				t.Fatal(err)
			} else if event.Stream == id {
				return event
			}
		}
	}
}

func testRepliesToManyAndEvents(t *testing.T, r *rig) {
	remote := r.remote()
	next := eventsOf(t, remote.Events(r.ctx))
	silent, other := r.source(), r.source()
	id := silent.State().ID()
	if event := next(id); event.Kind != Connected {
		t.Fatalf("got %v", event)
	}
	must(other.Welcome(r.ctx))
	results := must(remote.ReplyAll(r.ctx, []Outgoing{
		{Stream: id, Body: []byte("first"), Key: "a"}, {Stream: StreamID{1}, Key: "a"}, {Stream: other.State().ID(), Body: []byte("other"), Key: "a"},
		{Stream: id, Body: []byte("second"), Key: "b"}, {Stream: id, Body: []byte("first"), Key: "a"},
	}))
	own, others := must(remote.Replies(r.ctx, id, 0, 0)), must(remote.Replies(r.ctx, other.State().ID(), 0, 0))
	if want := []Sent{{1, own[0].Ref, nil}, {Err: ErrNotFound}, {1, others[0].Ref, nil}, {2, own[1].Ref, nil}, {1, own[0].Ref, nil}}; !slices.Equal(results, want) {
		t.Errorf("got %v", results)
	}
	if first, second := must(silent.Receive(r.ctx)), must(silent.Receive(r.ctx)); string(first.Body)+string(second.Body) != "firstsecond" {
		t.Errorf("got %q and %q", first.Body, second.Body)
	}
	silent.Keep(2)
	if event := next(id); event != (Event{Kind: Taken, Stream: id, Number: 2}) {
		t.Errorf("got %v", event)
	}
}

func testSerialsAndErasing(t *testing.T, r *rig) {
	source, remote := r.source(), r.remote()
	must(source.Welcome(r.ctx))
	reply := func(serial int) Outgoing {
		return Outgoing{Stream: source.State().ID(), Key: fmt.Sprint("reply ", serial), Serial: uint64(serial), Erase: true}
	}
	must(remote.Post(r.ctx, reply(1)))
	must(remote.PostFile(r.ctx, reply(2), Attachment{"a", 1}, strings.NewReader("a")))
	const last = 4200
	var later []Outgoing
	for serial := 3; serial <= last; serial++ {
		later = append(later, reply(serial))
	}
	for batch := range slices.Chunk(later, MaxPage) {
		must(remote.ReplyAll(r.ctx, batch))
	}
	for range last {
		if got := must(source.Receive(r.ctx)); got.File != nil {
			check(source.Download(r.ctx, *got.File, emptyFile(t), nil))
		}
	}
	source.Keep(last)
	check(source.Flush(r.ctx))
	r.eventually("every reply is erased", func() bool { return r.summary(source.State().ID()).ReplyBytes == 0 })
	if listed := must(remote.Replies(r.ctx, source.State().ID(), 0, 0)); listed[0].Ref != (Ref{}) || !listed[0].Taken || !listed[MaxPage-1].Ref.Names(listed[MaxPage-1].ID) {
		t.Errorf("the replies go from %+v to %+v", listed[0], listed[MaxPage-1])
	}

	_, err := remote.Post(r.ctx, reply(1))
	r.wantError(err, ErrKeyExpired)
	_, err = remote.PostFile(r.ctx, reply(2), Attachment{"a", 1}, strings.NewReader("a"))
	r.wantError(err, ErrKeyExpired)
	sent := must(remote.ReplyAll(r.ctx, []Outgoing{reply(3), reply(last), reply(last + 1)}))
	if !errors.Is(sent[0].Err, ErrKeyExpired) || sent[1].Number != last || sent[2].Number != last+1 {
		t.Errorf("got %v", sent)
	}
}

func TestASlowListenerIsToldWhatItMissed(t *testing.T) {
	l := listeners{queues: map[chan Event]bool{}}
	queue, remove := l.add()
	defer remove()
	for range 2 * eventBacklog {
		l.tell(Event{Kind: Taken})
	}
	var last Event
	for len(queue) > 0 {
		last = <-queue
	}
	if last.Kind != Missed {
		t.Errorf("the last event is %v", last)
	}
}
