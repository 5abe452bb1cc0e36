package inbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
)

func testLateAcknowledgement(t *testing.T, r *rig) {
	testLateStep(t, r, Step{Delete: true})
	testLateStep(t, r, Step{})
}

func testLateStep(t *testing.T, r *rig, step Step) {
	check(r.send(r.source(), "tip"))
	step.Ack = Refs(must(r.Next(r.ctx, "desk", Step{})))
	deliver := r.giveUp(func(ctx context.Context, far *Remote) error {
		_, err := far.Next(ctx, "desk", step)
		return err
	})
	check(r.DropConsumer(r.ctx, "desk"))
	if deliver(); len(must(r.Next(r.ctx, "desk", Step{}))) != 1 {
		t.Error("a late acknowledgement hides a message from a consumer that has begun anew")
	}
	if left := must(r.remote().Next(r.ctx, "desk", step)); len(left) != 0 {
		t.Error("an acknowledgement after a drop does not count")
	}
}

func testLateReply(t *testing.T, r *rig) {
	source, waiting, sent := r.source(), r.remote(), 0
	id := source.State().ID()
	check(r.send(source, "tip"))
	for kind, post := range map[string]func(context.Context, *Remote) error{
		"text": func(ctx context.Context, far *Remote) error {
			_, err := far.Reply(ctx, id, []byte("Come at six."), "text")
			return err
		},
		"file": func(ctx context.Context, far *Remote) error {
			_, err := far.ReplyFile(ctx, id, Attachment{"map", 4}, strings.NewReader("here"), "file")
			return err
		},
		"batch": func(ctx context.Context, far *Remote) error {
			results, err := far.ReplyAll(ctx, []Outgoing{{Stream: StreamID{1}, Key: "batch"}, {Stream: id, Body: []byte("Come at six."), Key: "batch"}})
			if err != nil {
				return err
			}
			r.wantError(results[0].Err, ErrNotFound)
			return results[1].Err
		},
	} {
		deliver := r.giveUp(post)
		check(r.DeleteStream(r.ctx, id))
		if deliver(); len(must(r.Replies(r.ctx, id, 0, 0))) != sent {
			t.Fatalf("a late %s has followed its stream's deletion", kind)
		}
		check(post(r.ctx, waiting))
		if sent++; len(must(r.Replies(r.ctx, id, 0, 0))) != sent {
			t.Fatalf("a %s after a deletion was not saved just once", kind)
		}
	}
}

func TestAReportersFileFollowsADeletion(t *testing.T) {
	r := newRestorable(t)
	r.config.Dir = t.TempDir()
	r.restart()
	id, content := r.asker().ID(), strings.Repeat("map", 100_000)
	check(r.DeleteStream(r.ctx, id))
	far := NewRemote(r.remote().base, must(r.AddTokenForAllStreams(r.ctx, "alice", false)))
	for want, size := range []int{len(content), 3, 0} {
		if number := must(far.ReplyFile(r.ctx, id, Attachment{"map", int64(size)}, strings.NewReader(content[:size]), fmt.Sprint(size))); number != uint64(want+1) {
			t.Errorf("file %d is reply %d", want+1, number)
		}
		check(r.DeleteStream(r.ctx, id))
	}
}

func testLateEndOfAFile(t *testing.T, r *rig) {
	source, direct := r.source(), r.remote()
	id := source.State().ID()
	check(r.send(source, "tip"))
	postAround := func(meanwhile func()) error {
		content, writer := io.Pipe()
		posted := make(chan error)
		go func() {
			_, err := direct.ReplyFile(r.ctx, id, Attachment{"map", 4}, content, "map")
			posted <- errors.Join(err, content.Close())
		}()
		must(writer.Write([]byte("he"))) // which is read only once the inbox has begun the file
		meanwhile()
		must(writer.Write([]byte("re")))
		check(writer.Close())
		return <-posted
	}
	if err := postAround(func() { check(direct.DeleteStream(r.ctx, id)) }); err == nil || len(must(r.Replies(r.ctx, id, 0, 0))) > 0 {
		t.Fatalf("the end of a file has followed its stream's deletion, and its caller got %v", err)
	}
	lateDeletion := r.giveUp(func(ctx context.Context, far *Remote) error { return far.DeleteStream(ctx, id) })
	if err := postAround(lateDeletion); err != nil {
		t.Errorf("a deletion that was given up before the file began has stopped it: %v", err)
	}
}
