package library_test

import (
	"bytes"
	"errors"
	"sync"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func TestAStreamCarriesOnAfterItsQuotaAndNoMessageOvertakesARefusedOne(t *testing.T) {
	t.Parallel()
	d, ctx := asked(t), testkit.Context(t)
	d.quota = 100_000
	testkit.Must(0, d.Close())
	received := make(chan error)
	go func() { received <- errOf(d.stream.Receive(ctx)) }()
	large, behind := testkit.Must(d.stream.Send(ctx, make([]byte, 200_000))), testkit.Must(d.stream.Send(ctx, []byte("behind")))
	d.start(d.dir)
	<-behind.Done()
	for name, err := range map[string]error{"a later Send": errOf(d.stream.Send(ctx, []byte("overtakes"))), "Flush": d.stream.Flush(ctx), "Wait": large.Wait(ctx), "the next Wait": behind.Wait(ctx)} {
		if !errors.Is(err, lanternpost.ErrQuota) {
			t.Errorf("%s gave %v", name, err)
		}
	}
	d.send("", "small")
	testkit.Must(d.Reply(ctx, streamID(d.stream), []byte("answer"), ""))
	if err := errors.Join(<-received, d.stream.Flush(ctx), d.stream.Close()); err != nil || d.texts() != "ask,small" {
		t.Errorf("the inbox has %s, after %v", d.texts(), err)
	}
}

func TestAStreamCarriesOnOnceItsBanIsLifted(t *testing.T) {
	t.Parallel()
	d, ctx := asked(t), testkit.Context(t)
	testkit.Must(0, d.Ban(ctx, streamID(d.stream), true))
	delivery, err := d.stream.SendKeyed(ctx, "key", []byte("tip"))
	if err == nil {
		err = delivery.Wait(ctx)
	}
	if status := d.stream.Status(); !errors.Is(err, lanternpost.ErrBanned) || status.Connection != lanternpost.Ended || !errors.Is(status.Problem, lanternpost.ErrBanned) {
		t.Fatalf("it gave %v, and its status is %+v", err, status)
	}
	testkit.Must(0, d.Ban(ctx, streamID(d.stream), false))
	if d.send("key", "tip"); d.texts() != "ask,tip" {
		t.Errorf("the inbox has %s", d.texts())
	}
}

func TestAnUploadOutlastsTheRefusalOfAMessage(t *testing.T) {
	t.Parallel()
	d, ctx := asked(t), testkit.Context(t)
	d.quota = 100_000
	d.goBackTo(d.dir)
	reached, gate, outcome := make(chan struct{}), make(chan struct{}), make(chan error)
	content := heldContent{bytes.NewReader([]byte("scan")), sync.OnceFunc(func() { close(reached) }), gate}
	go func() { outcome <- errOf(d.stream.Attach(ctx, lanternpost.Attachment{Content: content, Size: 4})) }()
	<-reached
	if err := testkit.Must(d.stream.Send(ctx, make([]byte, 200_000))).Wait(ctx); !errors.Is(err, lanternpost.ErrQuota) {
		t.Errorf("the message gave %v", err)
	}
	close(gate)
	if err := <-outcome; err != nil || len(d.messages()) != 2 {
		t.Errorf("the inbox has %d messages and files, after %v", len(d.messages()), err)
	}
}
