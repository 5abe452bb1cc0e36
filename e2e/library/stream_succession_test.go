package library_test

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"testing"

	"lanternpost"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
)

// heldContent waits for its gate before any read.
type heldContent struct {
	io.ReaderAt
	reached func()
	gate    chan struct{}
}

func (c heldContent) ReadAt(p []byte, offset int64) (int, error) {
	c.reached()
	<-c.gate
	return c.ReaderAt.ReadAt(p, offset)
}

func TestNoFileIsCalledSavedThatTheResumedStreamLacks(t *testing.T) {
	t.Parallel()
	network, ctx := sharedNetwork(t), testkit.Context(t)
	client := network.NewClient(t)
	first := openStream(t, client, network.InboxAddress)
	old := first.State()
	testkit.Must(first.Send(ctx, []byte("one")))
	testkit.Must(0, errors.Join(first.Flush(ctx), first.Close()))

	// A fork ends the stream, and not its uploads. One finishes just before the stream is resumed, and one after.
	ended := testkit.Must(client.ResumeStream(old))
	defer ended.Close()
	if err := testkit.Must(ended.Send(ctx, []byte("another"))).Wait(ctx); !errors.Is(err, lanternpost.ErrForked) {
		t.Fatal(err)
	}
	stored, content := ended.State(), bytes.NewReader([]byte("scan"))
	testkit.Must(0, ended.Attach(ctx, lanternpost.Attachment{Content: content, Size: 4}))
	reached, gate, outcome := make(chan struct{}), make(chan struct{}), make(chan error)
	go func() {
		outcome <- ended.Attach(ctx, lanternpost.Attachment{Content: heldContent{content, sync.OnceFunc(func() { close(reached) }), gate}, Size: 4})
	}()
	<-reached
	resumed := testkit.Must(client.ResumeStream(stored))
	testkit.Must(0, resumed.Close())
	close(gate)
	if err := <-outcome; !errors.Is(err, lanternpost.ErrStreamClosed) {
		t.Errorf("the later upload gave %v", err)
	}
	if rig.Inner(resumed).State().File.Number != 1 {
		t.Error("the resumed stream does not know of the earlier upload")
	}
}
