package library_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

func streamID(stream *lanternpost.Stream) (id inbox.StreamID) {
	testkit.Must(0, id.UnmarshalText([]byte(stream.ID())))
	return id
}

// offer has the service send a file to a new stream.
func offer(t *testing.T, content []byte) (*lanternpost.Stream, lanternpost.File) {
	network, ctx := sharedNetwork(t), testkit.Context(t)
	stream := openStream(t, network.NewClient(t), network.InboxAddress)
	testkit.Must(stream.Send(ctx, []byte("ask")))
	testkit.Must(0, stream.Flush(ctx))
	testkit.Must(network.Inbox.ReplyFile(ctx, streamID(stream), inbox.Attachment{Name: "a.pdf", Size: int64(len(content))}, bytes.NewReader(content), ""))
	return stream, *testkit.Must(stream.Receive(ctx)).File
}

func withdrawFirst(t *testing.T, stream *lanternpost.Stream) {
	in, ctx := sharedNetwork(t).Inbox, testkit.Context(t)
	testkit.Must(0, in.Withdraw(ctx, streamID(stream), testkit.Must(in.Replies(ctx, streamID(stream), 0, 1))[0].Ref))
}

func TestOverlappingDownloadsKeepTheFile(t *testing.T) {
	t.Parallel()
	content, ctx := testkit.Random(100_000), testkit.Context(t)
	stream, file := offer(t, content)
	testkit.Must(0, sharedNetwork(t).Inbox.DeleteStream(ctx, streamID(stream))) // so the file goes once it is taken
	path := filepath.Join(t.TempDir(), strings.Repeat("n", 255))

	// The second call begins as the first is about to write its last piece.
	var second sync.WaitGroup
	var secondErr error
	err := stream.DownloadFile(ctx, file, path, func(have int64) {
		if have < file.Size {
			second.Go(func() { secondErr = stream.DownloadFile(ctx, file, path, nil) })
			time.Sleep(time.Millisecond)
		}
	})
	second.Wait()
	got, readErr := os.ReadFile(path)
	if err := errors.Join(err, secondErr, readErr); err != nil || !bytes.Equal(got, content) {
		t.Errorf("the file has %d bytes: %v", len(got), err)
	}
	if left := testkit.Must(os.ReadDir(filepath.Dir(path))); len(left) != 1 {
		t.Errorf("the folder holds %v", left)
	}
}

func TestADownloadThatWasNeverSyncedDoesNotPassForWhole(t *testing.T) {
	t.Parallel()
	for _, withdrawn := range []bool{false, true} {
		content, ctx := testkit.Random(200_000), testkit.Context(t)
		stream, file := offer(t, content)
		path := filepath.Join(t.TempDir(), "a.pdf")
		cut, powerCut := context.WithCancel(ctx)
		if err := stream.DownloadFile(cut, file, path, func(int64) { powerCut() }); !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
		testkit.Must(0, os.Truncate(path, file.Size)) // the length has reached the disk, and not the content
		if withdrawn {
			withdrawFirst(t, stream)
		}
		err := stream.DownloadFile(ctx, file, path, nil)
		got, _ := os.ReadFile(path)
		if withdrawn && (!errors.Is(err, lanternpost.ErrRemoved) || got != nil) || !withdrawn && (err != nil || !bytes.Equal(got, content)) {
			t.Errorf("withdrawn: %v; got %d bytes, and %v", withdrawn, len(got), err)
		}
	}
}
