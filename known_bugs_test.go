//go:build knownbugs

package lanternpost_test

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/lab/testkit"
)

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
