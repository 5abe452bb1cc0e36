package library_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// zerosToWriteTo returns a file that cannot be read.
func zerosToWriteTo(t *testing.T, size int64) *os.File {
	to := testkit.Must(os.OpenFile(filepath.Join(t.TempDir(), "a.pdf"), os.O_WRONLY|os.O_CREATE, 0o600))
	t.Cleanup(func() { to.Close() })
	return testkit.Must(to, to.Truncate(size))
}

func TestAWrongCopyThatIsOpenOnlyForWritingDoesNotPassForTheFile(t *testing.T) {
	t.Parallel()
	content, ctx := testkit.Random(1_100_000), testkit.Context(t)
	stream, file := offer(t, content)
	to := zerosToWriteTo(t, file.Size)
	if err := stream.Download(ctx, file, to, nil); err != nil || !bytes.Equal(testkit.Must(os.ReadFile(to.Name())), content) {
		t.Errorf("%v, or its wrong start was kept", err)
	}
	withdrawFirst(t, stream)
	if err := stream.Download(ctx, file, zerosToWriteTo(t, file.Size), nil); !errors.Is(err, lanternpost.ErrRemoved) {
		t.Errorf("once the file was taken and deleted, another destination gave %v", err)
	}
}

func TestADownloadWritesAgainTheEndOfACopyThatMayBeUnsynced(t *testing.T) {
	t.Parallel()
	content, path, longAgo := testkit.Random(1000), filepath.Join(t.TempDir(), "a.pdf"), time.Unix(1e9, 0)
	stream, file := offer(t, content)
	withdrawFirst(t, stream)
	testkit.Must(0, errors.Join(os.WriteFile(path, content, 0o600), os.Chtimes(path, longAgo, longAgo)))
	testkit.Must(0, stream.DownloadFile(testkit.Context(t), file, path, nil))
	if !bytes.Equal(testkit.Must(os.ReadFile(path)), content) || testkit.Must(os.Stat(path)).ModTime().Equal(longAgo) {
		t.Error("it has changed, or was not written again")
	}
}

func TestADestinationWithoutReadAtIsCheckedByRead(t *testing.T) {
	t.Parallel()
	type sequential struct {
		lanternpost.Destination
		io.Reader
	}
	content, ctx := testkit.Random(1_100_000), testkit.Context(t)
	stream, file := offer(t, content)
	own, other := filepath.Join(t.TempDir(), "own"), zerosToWriteTo(t, file.Size).Name()
	download := func(path string) error {
		to := testkit.Must(os.OpenFile(path, os.O_RDWR, 0))
		defer to.Close()
		return stream.Download(ctx, file, sequential{to, to}, nil)
	}
	for _, start := range [][]byte{make([]byte, 1_090_000), content[:1_090_000]} {
		testkit.Must(0, os.WriteFile(own, start, 0o600))
		if err := download(own); err != nil || !bytes.Equal(testkit.Must(os.ReadFile(own)), content) {
			t.Fatalf("%v, or it does not hold the file", err)
		}
	}
	withdrawFirst(t, stream)
	if right, wrong := download(own), download(other); right != nil || !errors.Is(wrong, lanternpost.ErrRemoved) {
		t.Errorf("once the file was taken and deleted, its copy gave %v, and zeros gave %v", right, wrong)
	}
}
