package library_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func TestAttachFileRefusesAFileThatChanges(t *testing.T) {
	t.Parallel()
	const size = 4 << 20 // more than is read before the first receipt
	network, ctx, path := sharedNetwork(t), testkit.Context(t), filepath.Join(t.TempDir(), "minutes.txt")
	stream := openStream(t, network.NewClient(t), network.InboxAddress)
	testkit.Must(0, os.WriteFile(path, testkit.Random(size), 0o600))
	_, err := stream.AttachFile(ctx, path, lanternpost.Attachment{Progress: func(saved int64) {
		if saved == 0 {
			testkit.Must(0, os.WriteFile(path, testkit.Random(size+1), 0o600))
		}
	}})
	if !errors.Is(err, lanternpost.ErrRefused) || len(received(ctx, stream)) != 0 {
		t.Errorf("a mix of two versions gave %v", err)
	}
}
