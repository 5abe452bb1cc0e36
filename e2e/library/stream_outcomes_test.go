package library_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"lanternpost"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestAKeyedMessageThatThisStreamHasSavedIsNeverCalledRefused(t *testing.T) {
	t.Parallel()
	d, ctx := newDesk(t), testkit.Context(t)
	d.send("key", "saved")
	testkit.Must(0, d.Ban(ctx, streamID(d.stream), true))
	outcome := func(ctx context.Context, key string) error {
		delivery, err := d.stream.SendKeyed(ctx, key, []byte("saved"))
		if err != nil {
			return err
		}
		return delivery.Wait(ctx)
	}
	ended, end := context.WithCancel(ctx)
	end()
	for _, ctx := range []context.Context{ctx, ctx, ended} {
		if err := outcome(ctx, "key"); errors.Is(err, lanternpost.ErrRefused) || !errors.Is(err, lanternpost.ErrUnknown) {
			t.Errorf("a repeat gave %v", err)
		}
	}
	if err := outcome(ended, "other"); !errors.Is(err, lanternpost.ErrRefused) {
		t.Errorf("a first try gave %v", err)
	}
}

func TestAttachAllSendsAgainWhatARestoreTakesBeforeItReturns(t *testing.T) {
	t.Parallel()
	d, ctx := asked(t), testkit.Context(t)
	restore, photoSaved, released := d.backUp(), make(chan struct{}), make(chan struct{})
	text, tellSaved := d.send("", "lost"), sync.OnceFunc(func() { close(photoSaved) })
	var numbers []uint64
	var attaching sync.WaitGroup
	attaching.Go(func() {
		numbers = testkit.Must(d.stream.AttachAll(ctx,
			lanternpost.Attachment{Name: "photo", Content: strings.NewReader("x"), Size: 1, Progress: func(int64) { tellSaved() }},
			lanternpost.Attachment{Name: "video", Content: heldContent{strings.NewReader("y"), func() {}, released}, Size: 1}))
	})
	<-photoSaved
	later := d.attach("later")
	expectLoss(t, restore(), message.Runs{{text, text}}, message.Runs{{later, later}})
	close(released)
	attaching.Wait()
	if held := d.messages()[1:]; len(held) != 2 || held[0].Attachment.Name != "photo" || len(numbers) != 2 {
		t.Errorf("it gave %v, and the inbox has %+v", numbers, held)
	}
}
