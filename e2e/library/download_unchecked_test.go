package library_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// undigested returns a file as it is offered once the service has sent it on from a source.
func undigested(file lanternpost.File) lanternpost.File {
	file.ID = file.ID[:48]
	return file
}

func TestWhatCannotBeCheckedIsFetchedAgain(t *testing.T) {
	t.Parallel()
	content, ctx := testkit.Random(1_200_000), testkit.Context(t)
	stream, file := offer(t, content)
	ways := map[string]func(*os.File) error{
		"no digest":  func(to *os.File) error { return stream.Download(ctx, undigested(file), to, nil) },
		"by path":    func(to *os.File) error { return stream.DownloadFile(ctx, undigested(file), to.Name(), nil) },
		"unreadable": func(to *os.File) error { return stream.Download(ctx, file, struct{ lanternpost.Destination }{to}, nil) },
	}
	for name, download := range ways {
		for _, size := range []int64{file.Size - 1, file.Size} {
			to := zerosToWriteTo(t, size)
			if err := download(to); err != nil || !bytes.Equal(testkit.Must(os.ReadFile(to.Name())), content) {
				t.Errorf("%s: %v, or %d zeros have passed for the file's start", name, err, size)
			}
		}
	}
}

func TestAHalfOverwrittenFileDoesNotPassForWhole(t *testing.T) {
	t.Parallel()
	stream, file := offer(t, testkit.Random(300_000))
	path := zerosToWriteTo(t, file.Size).Name()
	ctx, cancel := context.WithCancel(testkit.Context(t))
	defer cancel()
	_ = stream.DownloadFile(ctx, undigested(file), path, func(int64) { cancel() })
	withdrawFirst(t, stream)
	if stream.DownloadFile(testkit.Context(t), undigested(file), path, nil) == nil {
		t.Error("its first chunk and zeros have passed for the file")
	}
}

func TestDownloadFileGoesOnOnlyFromItsOwnPartWithoutADigest(t *testing.T) {
	t.Parallel()
	contents := [][]byte{testkit.Random(1_300_000), testkit.Random(1_300_000)}
	first, begun := offer(t, contents[0])
	for i, content := range contents {
		path := filepath.Join(t.TempDir(), "a.pdf")
		ctx, cancel := context.WithCancel(testkit.Context(t))
		_ = first.DownloadFile(ctx, undigested(begun), path, func(have int64) {
			if have > 1<<20 {
				cancel()
			}
		})
		cancel()
		stream, file, least := first, begun, begun.Size
		if i > 0 {
			stream, file = offer(t, content)
		}
		testkit.Must(0, stream.DownloadFile(testkit.Context(t), undigested(file), path, func(have int64) { least = min(least, have) }))
		if !bytes.Equal(testkit.Must(os.ReadFile(path)), content) || least > 1<<20 != (i == 0) {
			t.Errorf("file %d is wrong, or began at %d", i, least)
		}
	}
}
