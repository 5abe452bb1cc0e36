package library_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

func TestOtherContentDoesNotPassForAFileThatWasSentOn(t *testing.T) {
	t.Parallel()
	network, ctx := sharedNetwork(t), testkit.Context(t)
	stream := openStream(t, network.NewClient(t), network.InboxAddress)
	testkit.Must(0, stream.Attach(ctx, lanternpost.Attachment{Name: "minutes", Content: strings.NewReader("right"), Size: 5}))
	attachment := testkit.Must(network.Inbox.ReadStream(ctx, streamID(stream), inbox.Ref{}, 0))[0]
	testkit.Must(network.Inbox.Post(ctx, inbox.Outgoing{Stream: streamID(stream), File: &inbox.StoredFile{Ref: attachment.Ref}}))
	file, path := *testkit.Must(stream.Receive(ctx)).File, filepath.Join(t.TempDir(), "minutes")
	testkit.Must(0, stream.DownloadFile(ctx, file, path, nil))
	withdrawFirst(t, stream)
	testkit.Must(0, stream.DownloadFile(ctx, file, path, nil))
	testkit.Must(0, os.WriteFile(path, []byte("wrong"), 0o600))
	if err := stream.DownloadFile(ctx, file, path, nil); !errors.Is(err, lanternpost.ErrRemoved) {
		t.Errorf("other content of the same length gave %v", err)
	}
}
