//go:build knownbugs

package lanternpost_test

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"lanternpost"
	"lanternpost/internal/lab/testkit"
)

func TestKnownBugSecretPrinted(t *testing.T) {
	network := sharedNetwork(t)
	state := openStream(t, network.NewClient(t), network.InboxAddress).State()
	var log bytes.Buffer
	slog.New(slog.NewJSONHandler(&log, nil)).Info("signed in", "user", struct{ State lanternpost.StreamState }{state})
	if bytes.Contains(log.Bytes(), testkit.Must(state.MarshalText())) {
		t.Error("the log has the stream's secret")
	}
}

func TestKnownBugSpoiltDownload(t *testing.T) {
	ctx := testkit.Context(t)
	stream, file := offer(t, testkit.Random(200_000))
	to := testkit.Must(os.Create(filepath.Join(t.TempDir(), "a.pdf")))
	defer to.Close()
	testkit.Must(0, to.Truncate(file.Size)) // the length has reached the disk, and not the content
	testkit.Must(0, sharedNetwork(t).Inbox.Withdraw(ctx, streamID(stream), 1))
	if stream.Download(ctx, file, to, nil) == nil {
		t.Error("a file of zeros passes for whole")
	}
}
